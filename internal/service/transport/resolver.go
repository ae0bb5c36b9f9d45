package transport

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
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

// dialSocket connects to the first address of a host that answers.
func (d *Dialer) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address)
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return d.tcp.DialContext(ctx, "tcp", address)
	}
	candidates, err := d.resolver.resolveHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sockets, errs := make([]net.Conn, len(candidates)), make([]error, len(candidates))
	var dials sync.WaitGroup
	for index, candidate := range candidates {
		finished := make(chan struct{})
		dials.Go(func() {
			defer close(finished)
			if sockets[index], errs[index] = d.tcp.DialContext(ctx, "tcp", net.JoinHostPort(candidate.Unmap().String(), port)); errs[index] == nil {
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
