// Package activation is the home of everything between a verified release and a service that runs it.
// It has no code of its own. docs/activation.md has the rules.
//
//   - Package rollout is the controller on the trackers' leader. It grants activations, passes steps and halts.
//   - Package agentstate is the state machine of one channel on one server. It requests and uses the grants.
//   - Package runner performs that machine's actions: it stores the state, and runs hooks and health checks.
//
// A server sends a rollout.Report, and receives a rollout.Assignment. The first two packages perform no I/O
// and read no clock, so test/control runs them together in virtual time.
package activation
