package network

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	checkWarmUp   = 300 * time.Millisecond
	checkDuration = 700 * time.Millisecond
)

// CheckLinks saturates every uplink and undelayed site link with one plain TCP connection,
// one direction at a time. It returns each payload rate as a share of the nominal
// rate; headers limit that to 0.956.
func (n *Network) CheckLinks(ctx context.Context) ([]float64, error) {
	links := slices.DeleteFunc(n.ListLinks(), func(link *Link) bool { return link.RoundTrip > 0 })
	shares := make([]float64, 2*len(links))
	group, ctx := errgroup.WithContext(ctx)
	for index, link := range links {
		group.Go(func() error {
			for direction, ends := range [][2]*device{{link.a, link.b}, {link.b, link.a}} {
				bitsPerSecond, err := measurePayloadRate(ctx, ends[0], ends[1])
				if err != nil {
					return fmt.Errorf("check link %s: %w", link.Name, err)
				}
				shares[2*index+direction] = bitsPerSecond / float64(link.BitsPerSecond)
			}
			return nil
		})
	}
	return shares, group.Wait()
}

// Dial opens a TCP connection from inside the namespace.
func (n *Namespace) Dial(ctx context.Context, address netip.AddrPort) (connection *net.TCPConn, err error) {
	err = n.Run(func() (err error) {
		connection, err = new(net.Dialer).DialTCP(ctx, "tcp4", netip.AddrPort{}, address)
		return err
	})
	return connection, err
}

// Listen accepts TCP connections inside the namespace.
func (n *Namespace) Listen(address netip.AddrPort) (listener *net.TCPListener, err error) {
	err = n.Run(func() (err error) {
		listener, err = net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(address))
		return err
	})
	return listener, err
}

// connectPair returns both ends of a new TCP connection.
func connectPair(ctx context.Context, client, server *Namespace, serverAddress netip.Addr) (dialed, accepted *net.TCPConn, err error) {
	listener, err := server.Listen(netip.AddrPortFrom(serverAddress, 0))
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	if dialed, err = client.Dial(ctx, netip.MustParseAddrPort(listener.Addr().String())); err != nil {
		return nil, nil, err
	}
	if accepted, err = listener.AcceptTCP(); err != nil {
		return nil, nil, errors.Join(err, dialed.Close())
	}
	return dialed, accepted, nil
}

func measurePayloadRate(ctx context.Context, from, to *device) (bitsPerSecond float64, err error) {
	sender, receiver, err := connectPair(ctx, from.namespace, to.namespace, to.address)
	if err != nil {
		return 0, err
	}
	var group errgroup.Group
	group.Go(func() error {
		for buffer := make([]byte, 256<<10); ; {
			if _, err := sender.Write(buffer); err != nil {
				return nil // The transfer ends when the connection is closed.
			}
		}
	})
	// The link's counter is smoother than the receiver's, which stalls while a lost packet is resent.
	warmUpErr := discardFor(receiver, checkWarmUp)
	start := time.Now()
	before, beforeErr := from.readShapedCounter()
	transferErr := discardFor(receiver, checkDuration)
	after, afterErr := from.readShapedCounter()
	bitsPerSecond = 8 * float64(after.Subtract(before).PayloadBytes) / time.Since(start).Seconds()
	err = errors.Join(warmUpErr, beforeErr, transferErr, afterErr)
	// Without lingering, unsent bytes are dropped and do not load the link afterwards.
	return bitsPerSecond, errors.Join(err, sender.SetLinger(0), sender.Close(), receiver.Close(), group.Wait())
}

func discardFor(connection net.Conn, duration time.Duration) error {
	if err := connection.SetReadDeadline(time.Now().Add(duration)); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, connection); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}
