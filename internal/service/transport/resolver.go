package transport

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/support/wakeup"
)

const (
	// lookupTimeout allows for two silent name servers, each tried twice for 5 s.
	lookupTimeout = 30 * time.Second
	// refreshTimeout is how long a dial waits for a new answer while it has an earlier one.
	refreshTimeout = 250 * time.Millisecond
	// fallbackDelay is the time from one address of a host to the next (RFC 8305).
	fallbackDelay = 250 * time.Millisecond
)

// resolver looks up host names independently of the deadline of any dial, and
// remembers the last answer. A slow or failed name server thus delays only the first dial.
type resolver struct {
	lookUp   func(ctx context.Context, network, host string) ([]netip.Addr, error)
	lifetime context.Context
	stop     context.CancelFunc
	lookups  sync.WaitGroup

	mutex sync.Mutex
	hosts map[string]*hostEntry
}

type hostEntry struct {
	addresses []netip.Addr
	err       error         // of the last lookup
	pending   chan struct{} // closed by the running lookup; nil if none runs
}

func newResolver() *resolver {
	lifetime, stop := context.WithCancel(context.Background())
	return &resolver{lookUp: net.DefaultResolver.LookupNetIP, lifetime: lifetime, stop: stop, hosts: map[string]*hostEntry{}}
}

func (r *resolver) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	r.mutex.Lock()
	if r.lifetime.Err() != nil {
		r.mutex.Unlock()
		return nil, net.ErrClosed
	}
	entry := cmp.Or(r.hosts[host], new(hostEntry))
	if r.hosts[host] = entry; entry.pending == nil {
		entry.pending = make(chan struct{})
		r.lookups.Go(func() { r.refreshEntry(host, entry) })
	}
	pending := entry.pending
	if len(entry.addresses) > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
	}
	r.mutex.Unlock()

	select {
	case <-pending:
	case <-ctx.Done():
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(entry.addresses) > 0 {
		return entry.addresses, nil
	}
	return nil, cmp.Or[error](entry.err, &net.DNSError{Name: host, Err: "no answer from a name server yet", IsTimeout: true})
}

func (r *resolver) refreshEntry(host string, entry *hostEntry) {
	ctx, cancel := context.WithTimeout(r.lifetime, lookupTimeout)
	defer cancel()
	addresses, err := r.lookUp(ctx, "ip", host)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if entry.err = err; err == nil {
		entry.addresses = addresses
	}
	close(entry.pending)
	entry.pending = nil
}

func (r *resolver) close() {
	r.mutex.Lock()
	r.stop()
	r.mutex.Unlock()
	r.lookups.Wait()
}

// ResolveAddress returns IP:PORT for each IP address of the host in address (HOST:PORT).
func (d *Dialer) ResolveAddress(ctx context.Context, address string) ([]string, error) {
	host, port, _ := net.SplitHostPort(address)
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{address}, nil
	}
	ips, err := d.resolver.resolveHost(ctx, host)
	resolved := make([]string, len(ips))
	for index, ip := range ips {
		resolved[index] = net.JoinHostPort(ip.Unmap().String(), port)
	}
	return resolved, err
}

// WaitForMove returns nil once the host in address no longer has one of the IP addresses that
// it has had since the call, which a connection may still use. It looks the host up at every interval.
func (d *Dialer) WaitForMove(ctx context.Context, address string, interval time.Duration) error {
	var previous []string
	for {
		if current, err := d.ResolveAddress(ctx, address); err == nil {
			if slices.ContainsFunc(previous, func(resolved string) bool { return !slices.Contains(current, resolved) }) {
				return nil
			}
			previous = current
		}
		if !wakeup.Sleep(ctx, interval) {
			return ctx.Err()
		}
	}
}

// DialSocket connects to the first address of a host that answers.
func (d *Dialer) DialSocket(ctx context.Context, address string) (net.Conn, error) {
	candidates, err := d.ResolveAddress(ctx, address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	if len(candidates) == 1 {
		return d.tcp.DialContext(ctx, "tcp", candidates[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sockets, errs := make([]net.Conn, len(candidates)), make([]error, len(candidates))
	var dials sync.WaitGroup
	for index, candidate := range candidates {
		finished := make(chan struct{})
		dials.Go(func() {
			defer close(finished)
			if sockets[index], errs[index] = d.tcp.DialContext(ctx, "tcp", candidate); errs[index] == nil {
				cancel()
			}
		})
		select {
		case <-finished:
		case <-time.After(fallbackDelay):
		}
	}
	dials.Wait()
	winner := cmp.Or(sockets...)
	if winner == nil {
		return nil, errs[0]
	}
	for _, socket := range sockets {
		if socket != nil && socket != winner {
			socket.Close()
		}
	}
	return winner, nil
}
