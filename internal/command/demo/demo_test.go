package demo

import (
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestCompareTrees(t *testing.T) {
	writeTree := func(files fstest.MapFS) string {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, files))
		return directory
	}
	file := &fstest.MapFile{Data: []byte("weights")}
	expected := writeTree(fstest.MapFS{"model/a": file})
	require.NoError(t, compareTrees(expected, writeTree(fstest.MapFS{"model/a": file})))
	for name, files := range map[string]fstest.MapFS{
		"changed byte": {"model/a": {Data: []byte("weightS")}},
		"missing file": {},
		"extra file":   {"model/a": file, "b": file},
	} {
		require.ErrorContains(t, compareTrees(expected, writeTree(files)), "differ", name)
	}
}

func TestFailedNodeIsNamedAndFilesAreRemoved(t *testing.T) {
	executable, temporaryDirectory := filepath.Join(t.TempDir(), "rackswarm"), t.TempDir()
	require.NoError(t, os.WriteFile(executable, []byte("#!/bin/sh\necho port is in use\nexit 1\n"), 0o700))
	t.Setenv("TMPDIR", temporaryDirectory)

	err := Run(t.Context(), Config{Executable: executable, Results: io.Discard, Progress: io.Discard})
	require.EqualError(t, err, "tracker: exit status 1; last output: port is in use")
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestTrackerPortStaysBoundUntilTheTrackerListens(t *testing.T) {
	address, err := reserveAddress(t.Context())
	require.NoError(t, err)
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, syscall.Close(socket)) })
	parsed := netip.MustParseAddrPort(address)
	require.ErrorIs(t, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: parsed.Addr().As4(), Port: int(parsed.Port())}), syscall.EADDRINUSE)

	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}
