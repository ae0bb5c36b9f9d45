// Package roofline measures the least CPU time in which pieces can be sent, received and stored.
// It has only benchmarks. Those with a network need root. See journal/fast-path.md.
package roofline

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/transport"
	"rackswarm/test/lab/network"
)

const (
	pieceBytes      = 1 << 20
	ciphertextBytes = pieceBytes + transport.PayloadOverhead
	// filePieceCount makes a file larger than the CPU's caches. Writes wrap around, so they allocate no pages.
	filePieceCount = 256
	uplinkRate     = 25e9
)

// hashPiece is the hash that publish gives to new pieces.
var hashPiece = manifest.BLAKE3.HashPiece

// reportCPUTime times processPieces, which handles b.N pieces, and reports the process's CPU time.
func reportCPUTime(b *testing.B, processPieces func() error) {
	b.Helper()
	getCPUSeconds := func() float64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	b.SetBytes(pieceBytes)
	b.ResetTimer()
	startSeconds := getCPUSeconds()
	require.NoError(b, processPieces())
	b.StopTimer()
	b.ReportMetric((getCPUSeconds()-startSeconds)/(float64(b.N)*pieceBytes/1e9), "cpu-s/GB")
}

// repeatStep returns a function that calls step with each index below count.
func repeatStep(count int, step func(index int) error) func() error {
	return func() (err error) {
		for index := 0; index < count && err == nil; index++ {
			err = step(index)
		}
		return err
	}
}

func createMemoryFile(b *testing.B) *os.File {
	b.Helper()
	descriptor, err := unix.MemfdCreate("pieces", unix.MFD_CLOEXEC)
	require.NoError(b, err)
	file, piece := os.NewFile(uintptr(descriptor), "pieces"), make([]byte, pieceBytes)
	b.Cleanup(func() { file.Close() })
	_, _ = rand.Read(piece)
	require.NoError(b, repeatStep(filePieceCount, func(index int) error { return accessPiece(file.WriteAt, piece, index) })())
	return file
}

func accessPiece(access func([]byte, int64) (int, error), piece []byte, index int) error {
	_, err := access(piece, int64(index%filePieceCount)*pieceBytes)
	return err
}

// buildSite returns two hosts at the core of a site, and the hosts of each of its racks.
func buildSite(b *testing.B, rackCount, hostsPerRack int) (publisher, origin *network.Host, racks [][]*network.Host) {
	b.Helper()
	if os.Geteuid() != 0 {
		b.Skip("network namespaces need root")
	}
	lab := network.New(network.Config{Queue: 50 * time.Millisecond, CongestionControl: "cubic"})
	b.Cleanup(func() { require.NoError(b, lab.Close()) })
	addHost := func(parent *network.Switch, name string) *network.Host {
		host, err := lab.AddHost(parent, name, 10*uplinkRate, false)
		require.NoError(b, err)
		return host
	}
	site, err := lab.AddSite("s1")
	require.NoError(b, err)
	publisher, origin, racks = addHost(site, "publisher"), addHost(site, "origin"), make([][]*network.Host, rackCount)
	for rackIndex := range racks {
		rack, err := lab.AddRack(site, fmt.Sprint("r", rackIndex), uplinkRate)
		require.NoError(b, err)
		for hostIndex := range hostsPerRack {
			racks[rackIndex] = append(racks[rackIndex], addHost(rack, fmt.Sprint(rack.Name, "-", hostIndex)))
		}
	}
	require.NoError(b, lab.InstallNeighbors())
	require.NoError(b, lab.UpdateRoutes())
	return publisher, origin, racks
}

func connectHosts(b *testing.B, from, to *network.Host) (sender, receiver net.Conn) {
	b.Helper()
	listener, err := from.Listen(netip.AddrPortFrom(from.Address, 0))
	require.NoError(b, err)
	defer listener.Close()
	receiver, err = to.Dial(b.Context(), netip.MustParseAddrPort(listener.Addr().String()))
	require.NoError(b, err)
	b.Cleanup(func() { receiver.Close() })
	sender, err = listener.Accept()
	require.NoError(b, err)
	b.Cleanup(func() { sender.Close() })
	return sender, receiver
}

// BenchmarkStep measures each operation on a piece by itself, on one core.
func BenchmarkStep(b *testing.B) {
	file, piece := createMemoryFile(b), make([]byte, pieceBytes, ciphertextBytes)
	key, ciphertext := transport.EncryptPayload(make([]byte, pieceBytes))
	measureStep := func(name string, step func(index int) error) {
		b.Run(name, func(b *testing.B) { reportCPUTime(b, repeatStep(b.N, step)) })
	}
	measureStep("read", func(index int) error { return accessPiece(file.ReadAt, piece, index) })
	measureStep("encrypt", func(int) error { transport.EncryptPayload(piece); return nil })
	measureStep("decrypt", func(int) error { return key.DecryptPayload(piece, ciphertext) })
	measureStep("sha256", func(int) error { manifest.ComputeDigest(piece); return nil })
	measureStep("piece-hash", func(int) error { hashPiece(piece); return nil })
	measureStep("write", func(index int) error { return accessPiece(file.WriteAt, piece, index) })
}

// BenchmarkConnection measures both ends of one connection across an uplink.
func BenchmarkConnection(b *testing.B) {
	for _, protocol := range []string{"tcp", "tls"} {
		b.Run(protocol, func(b *testing.B) {
			_, origin, racks := buildSite(b, 1, 1)
			sender, receiver := connectHosts(b, origin, racks[0][0])
			if protocol == "tls" {
				node := credentialstest.NewFleet(b).Node
				sender, receiver = tls.Server(sender, node.ServerTLSConfig()), tls.Client(receiver, node.ClientTLSConfig())
			}
			sent, received := make([]byte, pieceBytes), make([]byte, pieceBytes)
			reportCPUTime(b, func() error {
				var group errgroup.Group
				group.Go(repeatStep(b.N, func(int) error { _, err := sender.Write(sent); return err }))
				group.Go(repeatStep(b.N, func(int) error { _, err := io.ReadFull(receiver, received); return err }))
				return group.Wait()
			})
		})
	}
}

// BenchmarkRelay distributes pieces along fixed trees, with no scheduler, requests or commits. The publisher reads, hashes and
// encrypts each piece once. The origin and one server of each rack forward it, and every node decrypts, hashes and writes it.
func BenchmarkRelay(b *testing.B) {
	b.Run("fast-server", func(b *testing.B) { measureRelay(b, 1, 1) })
	b.Run("fast-racks", func(b *testing.B) { measureRelay(b, 2, 3) })
}

func measureRelay(b *testing.B, rackCount, hostsPerRack int) {
	b.Helper()
	const treeCount = 6
	publisher, origin, racks := buildSite(b, rackCount, hostsPerRack)
	files := map[*network.Host]*os.File{}
	for _, host := range append(slices.Concat(racks...), publisher, origin) {
		files[host] = createMemoryFile(b)
	}
	var tasks []func() error
	for tree := range treeCount {
		pieceCount := (b.N + tree) / treeCount
		addReceiver := func(from, to *network.Host, next ...io.Writer) io.Writer {
			sender, receiver := connectHosts(b, from, to)
			tasks = append(tasks, repeatStep(pieceCount, newReceiveStep(receiver, io.MultiWriter(next...), files[to])))
			return sender
		}
		var importers []io.Writer
		for _, rack := range racks {
			var peers []io.Writer
			for offset := 1; offset < hostsPerRack; offset++ {
				peers = append(peers, addReceiver(rack[tree%hostsPerRack], rack[(tree+offset)%hostsPerRack]))
			}
			importers = append(importers, addReceiver(origin, rack[tree%hostsPerRack], peers...))
		}
		upload := addReceiver(publisher, origin, importers...)
		tasks = append(tasks, repeatStep(pieceCount, newSendStep(files[publisher], upload)))
	}
	reportCPUTime(b, func() error {
		var group errgroup.Group
		for _, task := range tasks {
			group.Go(task)
		}
		return group.Wait()
	})
	b.ReportMetric(b.Elapsed().Seconds()/(float64(b.N)*pieceBytes*8/uplinkRate), "floors")
}

// newSendStep sends frames that consist of a key and a ciphertext.
func newSendStep(file *os.File, next io.Writer) func(index int) error {
	frame := make([]byte, transport.PayloadKeySize+ciphertextBytes)
	return func(index int) error {
		piece := frame[transport.PayloadKeySize:][:pieceBytes]
		readErr := accessPiece(file.ReadAt, piece, index)
		hashPiece(piece)
		key, _ := transport.EncryptPayload(piece)
		copy(frame, key[:])
		_, err := next.Write(frame)
		return errors.Join(readErr, err)
	}
}

func newReceiveStep(previous io.Reader, next io.Writer, file *os.File) func(index int) error {
	frame, piece := make([]byte, transport.PayloadKeySize+ciphertextBytes), make([]byte, pieceBytes)
	return func(index int) error {
		_, readErr := io.ReadFull(previous, frame)
		_, forwardErr := next.Write(frame)
		decryptErr := (*transport.PayloadKey)(frame).DecryptPayload(piece, frame[transport.PayloadKeySize:])
		hashPiece(piece)
		return errors.Join(readErr, forwardErr, decryptErr, accessPiece(file.WriteAt, piece, index))
	}
}
