# The processes of a hook

## Problem

A hook wrote to a pipe that the agent closed 1 s after the hook's shell had exited. With `server &` as the hook, the server died of SIGPIPE
at its next line, while the hook counted as succeeded. And `Pdeathsig` ends only the shell, so after SIGKILL of the agent the hook's children ran beside its repetition.

## Options

| For the output | Why not, or why |
|---|---|
| The agent drains the pipe for as long as it is open | The server dies when the agent restarts. |
| An unlinked file | A chatty server fills the disk invisibly, and a full disk fails the hook that a rollback needs. |
| `/dev/null` | The reason for a failure is lost. |
| **A shell that relays the pipe, and discards it once the agent stops reading** | Chosen. It lives as long as the last writer. |

| For the children | Why not, or why |
|---|---|
| A cgroup per hook | Needs delegation, which an unprivileged agent outside systemd lacks. |
| Store the process group, and kill it at the next start | The number may belong to another process by then. |
| A lock that the children inherit | A server that a successful hook started would hold it for good. |
| **The same shell kills the hook's group when its pipe from the agent closes** | Chosen. It misses `setsid` and `timeout`, which leave the group. At first it led that group, which broke `kill -- -$$` in a hook. |
| **A variable in the environment, found through `/proc`** | Chosen too, after a timeout and at the next start. It misses `env -i`, which the group catches. |
| A parent that is a child subreaper | Chosen only where the next row does not fit. A shell cannot make that call, and the agent's binary takes 24 ms and 30 MB for each health check. The hook's own shell as the subreaper would release its orphans at the SIGTERM of a cancellation. |
| **A value of the soft `RLIMIT_LOCKS` for each run** | Chosen too. Linux does not enforce that limit, and a process keeps it after a double fork with `setsid` and `env -i`. It needs an infinite hard limit, which is the default. |

A successful hook that leaves a server running now returns at once; before, it waited 1 s for the pipe to close.
