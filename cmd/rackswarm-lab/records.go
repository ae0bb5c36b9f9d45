package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"rackswarm/test/lab"
)

// recordSuffix ends the name of each machine's record file.
const recordSuffix = ".machine.json.gz"

func writeRecord(directory string, record *lab.MachineRecord) error {
	var encoded bytes.Buffer
	compressor := gzip.NewWriter(&encoded)
	if err := errors.Join(json.NewEncoder(compressor).Encode(record), compressor.Close()); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, record.Name+recordSuffix), encoded.Bytes(), 0o600)
}

func readRecord(path string) (*lab.MachineRecord, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var record lab.MachineRecord
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(&record)
	}
	if err != nil {
		return nil, fmt.Errorf("read record %s: %w", path, err)
	}
	return &record, nil
}

// readRecords reads every record below directory.
func readRecords(directory string) (records []*lab.MachineRecord, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, recordSuffix) {
			return err
		}
		record, err := readRecord(filepath.Join(directory, path))
		records = append(records, record)
		return err
	})
	return records, err
}
