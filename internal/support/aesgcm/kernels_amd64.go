//go:build !purego

package aesgcm

import (
	"crypto/fips140"

	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

// kernels are those that this CPU supports, the fastest first.
var kernels = listKernels()

func listKernels() (supported []*kernel) {
	// Package cpu reports VAES only together with AVX-512.
	if fips140.Enabled() || !cpu.X86.HasAES || !cpu.X86.HasAVX2 || !cpu.X86.HasVPCLMULQDQ || !cpuid.CPU.Has(cpuid.VAES) {
		return nil
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW {
		supported = append(supported, &kernel{laneCount: 4, expandKey: expandKey, hashChunks: hashChunksAVX512, cryptChunks: cryptChunksAVX512})
	}
	return append(supported, &kernel{laneCount: 2, expandKey: expandKey, hashChunks: hashChunksAVX2, cryptChunks: cryptChunksAVX2})
}

func expandKey(m *message)

func hashChunksAVX2(m *message, hashed []byte)

func hashChunksAVX512(m *message, hashed []byte)

func cryptChunksAVX2(m *message, hashed, destination, source []byte)

func cryptChunksAVX512(m *message, hashed, destination, source []byte)
