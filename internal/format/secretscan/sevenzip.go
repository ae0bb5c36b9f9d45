package secretscan

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/bodgit/sevenzip"
)

const sevenZipMagic = "7z\xbc\xaf\x27\x1c"

// searchSevenZipStream copies stream to a temporary file, since the index of a 7-Zip archive is at its end.
func (a *archiveSearch) searchSevenZipStream(where location, stream io.Reader) {
	file, err := os.CreateTemp("", "rackswarm-*.7z")
	if err != nil {
		a.reportError(where, fmt.Errorf("search 7-Zip archive: %w", err))
		return
	}
	defer file.Close()
	_ = os.Remove(file.Name()) // Only its owner can read a leftover file.
	size, err := io.Copy(file, stream)
	a.reportSevenZipError(where, err)
	a.searchSevenZipFile(where, io.NewSectionReader(file, 0, size))
}

// searchSevenZipFile searches the members of file that are not encrypted.
func (a *archiveSearch) searchSevenZipFile(where location, file *io.SectionReader) {
	defer a.reserveMemory(maxDictionaryMemory)()
	defer func() {
		if cause := recover(); cause != nil { // The PPMd decoder panics on some damaged streams.
			a.reportSevenZipError(where, fmt.Errorf("%v", cause))
		}
	}()
	archive, err := sevenzip.NewReader(file, file.Size())
	if err != nil {
		a.reportSevenZipError(where, err)
		return
	}
	for _, member := range archive.File {
		if a.ctx.Err() != nil || member.UncompressedSize == 0 {
			continue
		}
		content, err := member.Open()
		if err == nil {
			err = errors.Join(a.searchDecoded(where.enterMember(member.Name), content), content.Close())
		}
		a.reportSevenZipError(where.enterMember(member.Name), err)
	}
}

func (a *archiveSearch) reportSevenZipError(where location, err error) {
	if cause, isReadError := errors.AsType[*sevenzip.ReadError](err); err != nil && (!isReadError || !cause.Encrypted) {
		a.reportUndecodable(where, "its 7-Zip data cannot be searched (%v)", err)
	}
}
