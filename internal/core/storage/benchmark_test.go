package storage

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// generatedRelease computes its pieces on demand, so it can exceed memory. Every piece
// is distinct.
type generatedRelease struct {
	manifest *manifest.Manifest
	// seeds determine the bytes of each piece.
	seeds      []uint64
	rehashTime time.Time
}

func newGeneratedRelease(seed uint64, fileCount, piecesPerFile, pieceSize int) *generatedRelease {
	g := &generatedRelease{manifest: &manifest.Manifest{}}
	for fileIndex := range fileCount {
		file := manifest.File{Path: fmt.Sprintf("%d/%d.bin", fileIndex/1000, fileIndex), Size: int64(piecesPerFile) * int64(pieceSize)}
		for range piecesPerFile {
			file.Pieces = append(file.Pieces, int32(len(g.seeds)))
			g.seeds = append(g.seeds, seed<<32+uint64(len(g.seeds)))
		}
		g.manifest.Files = append(g.manifest.Files, file)
	}
	g.hashPieces(pieceSize)
	return g
}

// deriveFix returns a release in which one of every period pieces differs, starting with first.
func (g *generatedRelease) deriveFix(first, period int) *generatedRelease {
	fix := &generatedRelease{manifest: &manifest.Manifest{Files: g.manifest.Files}, seeds: append([]uint64(nil), g.seeds...)}
	for index := first; index < len(fix.seeds); index += period {
		fix.seeds[index] = ^fix.seeds[index]
	}
	fix.hashPieces(g.manifest.Pieces[0].Size)
	return fix
}

func (g *generatedRelease) hashPieces(pieceSize int) {
	buffer := generateBytes(0, pieceSize)
	for _, seed := range g.seeds {
		binary.LittleEndian.PutUint64(buffer, seed)
		g.manifest.Pieces = append(g.manifest.Pieces, manifest.Piece{Hash: manifest.BLAKE3.HashPiece(buffer), Size: pieceSize})
	}
}

// download opens the release and writes the pieces that are not held.
func (g *generatedRelease) download(tb testing.TB, store *Store) *Release {
	tb.Helper()
	r, err := store.OpenRelease(tb.Context(), manifest.ComputeDigest(g.manifest.Marshal()), g.manifest, nil)
	require.NoError(tb, err)
	r.RequireRehash(g.rehashTime)
	buffer, held := generateBytes(0, g.manifest.Pieces[0].Size), r.GetHeldPieces()
	for index, seed := range g.seeds {
		if held.Test(uint(index)) {
			continue
		}
		binary.LittleEndian.PutUint64(buffer, seed)
		piece, err := g.manifest.VerifyPiece(index, buffer)
		require.NoError(tb, err)
		for r.WritePiece(piece) != nil {
			require.NoError(tb, r.waitUntil(tb.Context(), func() bool { return r.getFaultLocked() == nil }))
		}
	}
	return r
}

func (g *generatedRelease) install(tb testing.TB, store *Store) *Release {
	tb.Helper()
	r := g.download(tb, store)
	activateRelease(tb, r)
	return r
}

func activateRelease(tb testing.TB, r *Release) {
	tb.Helper()
	require.NoError(tb, r.WaitSealed(tb.Context()))
	_, err := r.store.Activate(record.DefaultChannel, r)
	require.NoError(tb, err)
}

func measureCPUTime(b *testing.B) time.Duration {
	b.Helper()
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties sync.Pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func evictRelease(b *testing.B, r *Release) {
	b.Helper()
	for index := range r.files {
		evictFile(b, r.getFilePath(index))
	}
}

// BenchmarkDownload includes hashing each piece once, as on receipt, on one goroutine.
func BenchmarkDownload(b *testing.B) {
	for _, shape := range []struct {
		name                                string
		fileCount, piecesPerFile, pieceSize int
		isWatchDisabled                     bool
	}{
		{"2GiB-file", 1, 2048, 1 << 20, false},
		{"2GiB-file-unwatched", 1, 2048, 1 << 20, true},
		{"32-files", 32, 128, 1 << 20, false},
		{"32-files-unwatched", 32, 128, 1 << 20, true},
		{"60000-pieces", 30, 2000, 4 << 10, false},
		{"600000-pieces", 30, 20_000, 4 << 10, false},
		{"10000-files", 10_000, 1, 4 << 10, false},
		{"100000-files", 100_000, 1, 4 << 10, false},
	} {
		b.Run(shape.name, func(b *testing.B) {
			g := newGeneratedRelease(1, shape.fileCount, shape.piecesPerFile, shape.pieceSize)
			b.SetBytes(g.manifest.GetSizeBytes())
			for b.Loop() {
				store := openStore(b, b.TempDir(), Options{isWatchDisabled: shape.isWatchDisabled})
				initialHeapBytes := measureHeapBytes()
				reportCosts(b, func() {
					r := g.download(b, store)
					lastPieceAt := time.Now()
					activateRelease(b, r)
					b.ReportMetric(time.Since(lastPieceAt).Seconds()*1000, "finish-ms")
				})
				b.ReportMetric((measureHeapBytes()-initialHeapBytes)/(1<<20), "heap-MiB")
				require.NoError(b, store.Close())
			}
		})
	}
}

// readDiskCounters returns the bytes that the process has read from and written to block devices.
func readDiskCounters(b *testing.B) (readBytes, writtenBytes float64) {
	b.Helper()
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Inblock * statBlockSize), float64(usage.Oublock * statBlockSize)
}

// reportCosts runs action, and reports its CPU time and disk traffic.
func reportCosts(b *testing.B, action func()) {
	b.Helper()
	initialRead, initialWritten := readDiskCounters(b)
	initialCPUTime := measureCPUTime(b)
	action()
	readBytes, writtenBytes := readDiskCounters(b)
	b.ReportMetric((measureCPUTime(b) - initialCPUTime).Seconds(), "cpu-s")
	b.ReportMetric((readBytes-initialRead)/(1<<20), "read-MiB")
	b.ReportMetric((writtenBytes-initialWritten)/(1<<20), "written-MiB")
}

// BenchmarkInstalledRelease times the operations on a release of 32 files and 2 GiB that is
// not cached. TMPDIR selects the file system.
func BenchmarkInstalledRelease(b *testing.B) {
	const fileCount, piecesPerFile, pieceSize = 32, 64, 1<<20 + 8
	g := newGeneratedRelease(1, fileCount, piecesPerFile, pieceSize)
	fix, otherFix := g.deriveFix(0, 50), g.deriveFix(1, 50)
	oneFileFix := g.deriveFix(0, fileCount*piecesPerFile)
	installFix := func(fix *generatedRelease) func(*testing.B, *Store) {
		return func(b *testing.B, store *Store) {
			b.Helper()
			fix.install(b, store)
		}
	}
	installRehashed := func(g generatedRelease) func(*testing.B, *Store) {
		return func(b *testing.B, store *Store) {
			b.Helper()
			g.rehashTime = time.Now()
			g.install(b, reopenStore(b, store))
		}
	}
	for _, step := range []struct {
		name            string
		hasSpare        bool // a verified release that differs by 2% is garbage
		isWatchDisabled bool
		run             func(b *testing.B, store *Store)
	}{
		{name: "fix-2-percent", run: installFix(fix)},
		{name: "fix-2-percent-unwatched", isWatchDisabled: true, run: installFix(fix)},
		{name: "fix-2-percent-with-spare", hasSpare: true, run: installFix(fix)},
		{name: "fix-one-file", run: installFix(oneFileFix)},
		{name: "fix-one-file-rehashed", run: installRehashed(*oneFileFix)},
		{name: "rehash", run: installRehashed(*g)},
		{name: "restart", run: func(b *testing.B, store *Store) {
			b.Helper()
			g.install(b, reopenStore(b, store))
		}},
		{name: "verify", run: func(b *testing.B, store *Store) {
			b.Helper()
			result, err := VerifyActive(b.Context(), store.directory, record.DefaultChannel)
			require.NoError(b, err)
			require.Empty(b, result.Problems)
		}},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.SetBytes(g.manifest.GetSizeBytes())
			for b.Loop() {
				b.StopTimer()
				store := openStore(b, b.TempDir(), Options{isWatchDisabled: step.isWatchDisabled})
				if step.hasSpare {
					require.NoError(b, otherFix.install(b, store).Close())
				}
				evictRelease(b, g.install(b, store))
				store.SetPolicy(newPolicy(retention.ClassPinned))
				b.StartTimer()
				reportCosts(b, func() { step.run(b, store) })
			}
		})
	}
}

// BenchmarkSharedDisk runs 240 stores on one disk, each receiving 64 KiB pieces at the
// rate of the lab's wide profile. The pieces are verified before the clock starts.
func BenchmarkSharedDisk(b *testing.B) {
	const storeCount, piecesPerSecond, pieceSize = 240, 38, 64 << 10
	f := newFixtureWithPieceSize(pieceSize, content{
		"a.bin": generateBytes(1, 120*pieceSize), "b.bin": generateBytes(2, 50*pieceSize), "c.json": generateBytes(3, 999),
	})
	pieces := make([]manifest.VerifiedPiece, len(f.pieces))
	for index, data := range f.pieces {
		pieces[index], _ = f.manifest.VerifyPiece(index, data)
	}
	for b.Loop() {
		var syncCount atomic.Int64
		options := Options{intercept: func(op operation, _ string, execute func() error) error {
			if op == operationSync {
				syncCount.Add(1)
			}
			return execute()
		}}
		stores := make([]*Store, storeCount)
		for index := range stores {
			stores[index] = openStore(b, b.TempDir(), options)
		}
		syncCount.Store(0)
		var group errgroup.Group
		initialCPUTime, start := measureCPUTime(b), time.Now()
		for _, store := range stores {
			group.Go(func() error {
				r, err := store.OpenRelease(b.Context(), f.digest, f.manifest, nil)
				for index := 0; index < len(pieces) && err == nil; index++ {
					time.Sleep(time.Until(start.Add(time.Duration(index+1) * time.Second / piecesPerSecond)))
					err = r.WritePiece(pieces[index])
				}
				if err == nil {
					err = r.WaitSealed(b.Context())
				}
				if err == nil {
					_, err = store.Activate(record.DefaultChannel, r)
				}
				return err
			})
		}
		require.NoError(b, group.Wait())
		b.ReportMetric((time.Since(start)-time.Duration(len(pieces))*time.Second/piecesPerSecond).Seconds()*1000, "finish-ms")
		b.ReportMetric((measureCPUTime(b) - initialCPUTime).Seconds(), "cpu-s")
		b.ReportMetric(float64(syncCount.Load())/storeCount, "syncs/store")
	}
}
