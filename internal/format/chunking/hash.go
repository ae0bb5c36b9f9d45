package chunking

import (
	"context"
	"io"
	"runtime"
	"sync"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/parallel"
)

const (
	// hashJobSize is the amount that one worker reads sequentially. It is small
	// enough to spread one file of 100 MB over dozens of cores.
	hashJobSize = 2 << 20
	// minWorkerCount keeps several reads in flight on a machine with few cores,
	// so that the disk does not idle while pieces are hashed.
	minWorkerCount = 8
)

// hashJob is a run of consecutive pieces of one file.
type hashJob struct {
	fileIndex    int
	offset, size int64
	pieces       []manifest.Piece
}

// hashFiles sets the hash of every piece in filePieces.
func hashFiles(ctx context.Context, listing *Listing, filePieces [][]manifest.Piece, pieceSize int, onProgress func(int64, int64)) error {
	jobs := planHashJobs(filePieces)
	buffers := make([][]byte, getWorkerCount())
	var progressMutex sync.Mutex
	var hashedBytes int64

	return parallel.RunJobs(ctx, len(buffers), len(jobs), func(workerIndex, jobIndex int) error {
		if buffers[workerIndex] == nil {
			buffers[workerIndex] = make([]byte, pieceSize)
		}
		job := &jobs[jobIndex]
		err := listing.readFile(job.fileIndex, func(file io.ReaderAt) error {
			return job.hashPieces(file, buffers[workerIndex])
		})
		if err == nil && onProgress != nil {
			progressMutex.Lock()
			defer progressMutex.Unlock()
			hashedBytes += job.size
			onProgress(hashedBytes, listing.sizeBytes)
		}
		return err
	})
}

func planHashJobs(filePieces [][]manifest.Piece) []hashJob {
	var jobs []hashJob
	for fileIndex, pieces := range filePieces {
		job, firstIndex := hashJob{fileIndex: fileIndex}, 0
		for index, piece := range pieces {
			job.size += int64(piece.Size)
			if job.size >= hashJobSize || index == len(pieces)-1 {
				job.pieces = pieces[firstIndex : index+1]
				jobs = append(jobs, job)
				job, firstIndex = hashJob{fileIndex: fileIndex, offset: job.offset + job.size}, index+1
			}
		}
	}
	return jobs
}

func (j *hashJob) hashPieces(file io.ReaderAt, buffer []byte) error {
	offset := j.offset
	for index := range j.pieces {
		data := buffer[:j.pieces[index].Size]
		if _, err := file.ReadAt(data, offset); err != nil {
			return err
		}
		j.pieces[index].Hash = manifest.ComputeDigest(data)
		offset += int64(len(data))
	}
	return nil
}

func getWorkerCount() int { return max(runtime.GOMAXPROCS(0), minWorkerCount) }
