package chunking

import (
	"fmt"
	"hash/crc32"
	"math"
	"sort"
	"sync"

	"rackswarm/internal/format/chunking/layout"
)

// checksumVerifier compares the members of an archive with their checksums, from disjoint
// ranges that arrive in any order, so that it needs no read of its own. It is safe for concurrent use.
type checksumVerifier struct {
	members []layout.MemberChecksum

	mutex sync.Mutex
	// These are by the index of a member.
	sums       []uint32
	addedBytes []int64
}

// newChecksumVerifiers returns, by the index of a listed file, the verifier of each that has checksums.
func (s *Source) newChecksumVerifiers() map[int]*checksumVerifier {
	verifiers := map[int]*checksumVerifier{}
	for index, table := range s.Tables {
		if count := len(table.Checksums); count > 0 && !s.listing.options.AllowsIncomplete {
			verifiers[s.locations[s.Layout.Files[index].Pieces[0]].fileIndex] = &checksumVerifier{
				members: table.Checksums, sums: make([]uint32, count), addedBytes: make([]int64, count),
			}
		}
	}
	return verifiers
}

// addRange returns ErrIncomplete if data, which starts at offset in the file, completes a member that differs from its checksum. v may be nil.
func (v *checksumVerifier) addRange(offset int64, data []byte) error {
	if v == nil {
		return nil
	}
	dataEnd := offset + int64(len(data))
	index := sort.Search(len(v.members), func(index int) bool { return v.members[index].Offset+v.members[index].Size > offset })
	for ; index < len(v.members) && v.members[index].Offset < dataEnd; index++ {
		member := v.members[index]
		start, end := max(member.Offset, offset), min(member.Offset+member.Size, dataEnd)
		if end <= start {
			continue
		}
		term := shiftCRC(crc32.ChecksumIEEE(data[start-offset:end-offset]), member.Offset+member.Size-end)
		v.mutex.Lock()
		v.sums[index] ^= term
		v.addedBytes[index] += end - start
		isDamaged := v.addedBytes[index] == member.Size && v.sums[index] != member.CRC
		v.mutex.Unlock()
		if isDamaged {
			return fmt.Errorf("%w: its member %q differs from the checksum in the archive", ErrIncomplete, member.Name)
		}
	}
	return nil
}

// shiftCRC returns the term of a range with the checksum crc in the CRC-32 of a sequence, in which followingBytes
// follow it. The terms add up by exclusive or. It multiplies crc by x to the power of the following bits.
func shiftCRC(crc uint32, followingBytes int64) uint32 {
	const eighthPower = 1 << (31 - 8) // The highest bit is the coefficient of x to the power of 0.
	for factor := uint32(eighthPower); followingBytes > 0; factor, followingBytes = multiplyPolynomials(factor, factor), followingBytes>>1 {
		if followingBytes&1 != 0 {
			crc = multiplyPolynomials(crc, factor)
		}
	}
	return crc
}

// multiplyPolynomials returns the product modulo crc32.IEEE.
func multiplyPolynomials(a, b uint32) (product uint32) {
	for ; a != 0; a, b = a<<1, b>>1^(b&1)*crc32.IEEE {
		if a > math.MaxInt32 {
			product ^= b
		}
	}
	return product
}
