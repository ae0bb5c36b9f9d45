package chunking

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"rackswarm/internal/format/chunking/layout"
)

// ErrIncomplete reports a source that looks like a failed download or checkout.
// ListOptions.AllowsIncomplete overrides it.
var ErrIncomplete = errors.New("the source is incomplete")

// maxReportedDefectCount limits the length of an error message.
const maxReportedDefectCount = 10

var (
	// downloadSuffixes are those of huggingface_hub, browsers, aria2, rclone, gsutil and WinSCP.
	downloadSuffixes = []string{".incomplete", ".part", ".partial", ".crdownload", ".aria2", ".gstmp", ".filepart"}
	modelExtensions  = []string{".safetensors", ".gguf", ".onnx", ".nemo", ".pt", ".ckpt", ".npz"}

	lfsPointer   = regexp.MustCompile(`^version https://(git-lfs|hawser)\.github\.com/spec/v1\r?\n(ext-.*\n)*oid `)
	annexPointer = regexp.MustCompile(`^/annex/objects/\S+\s*$`)
	htmlPage     = regexp.MustCompile(`(?i)^\s*<(!doctype html|html|\?xml)`)
	ggufShard    = regexp.MustCompile(`(?s)^(.*)-(\d{5})-of-(\d{5})\.gguf$`)
)

// findDefect judges a file by its name and its first bytes.
func findDefect(filePath string, prefix []byte) string {
	extension := strings.ToLower(path.Ext(filePath))
	isModel := slices.Contains(modelExtensions, extension)
	switch {
	case slices.Contains(downloadSuffixes, extension):
		return "is an unfinished download"
	case lfsPointer.Match(prefix):
		return "is a Git LFS pointer, not the file itself (run git lfs pull)"
	case annexPointer.Match(prefix):
		return "is a git-annex pointer, not the file itself"
	case isModel && len(prefix) == 0:
		return "is an empty model file"
	case isModel && htmlPage.Match(prefix):
		return "is a web page, not a model file"
	}
	return ""
}

// checkComplete returns an error that names the defective files, and those that are missing.
func checkComplete(tables []layout.Table, inspections []inspection) error {
	var defects []string
	var sizeBytes int64
	isPresent := make(map[string]bool, len(tables))
	modelExtensionsByDirectory := map[string]map[string]bool{}
	for _, table := range tables {
		isPresent[table.Path] = true
		sizeBytes += table.Size
		if directory := path.Dir(table.Path); table.Format != "" || table.IsSkipped && isModelName(table.Path) {
			if modelExtensionsByDirectory[directory] == nil {
				modelExtensionsByDirectory[directory] = map[string]bool{}
			}
			modelExtensionsByDirectory[directory][path.Ext(table.Path)] = true
		}
	}
	for index, table := range tables {
		if defect := inspections[index].defect; defect != "" {
			defects = append(defects, fmt.Sprintf("%q %s", table.Path, defect))
		} else if table.IsTruncated {
			defects = append(defects, fmt.Sprintf("%q is a truncated %s file of %d bytes", table.Path, table.Format, table.Size))
		}
		shardPaths := inspections[index].shardPaths
		if isUnusedIndex(shardPaths, isPresent, modelExtensionsByDirectory[path.Dir(table.Path)]) {
			shardPaths = nil
		}
		for _, required := range slices.Concat(shardPaths, listRequiredPaths(&table)) {
			if !isPresent[required] {
				isPresent[required] = true // Report it once.
				defects = append(defects, fmt.Sprintf("%q is missing, but %q requires it", required, table.Path))
			}
		}
	}
	if sizeBytes == 0 {
		defects = append(defects, fmt.Sprintf("every file is empty, such as %q", tables[0].Path))
	}
	if len(defects) == 0 {
		return nil
	}
	if excess := len(defects) - maxReportedDefectCount; excess > 0 {
		defects = append(defects[:maxReportedDefectCount], fmt.Sprintf("and %d more", excess))
	}
	return fmt.Errorf("%w: %s", ErrIncomplete, strings.Join(defects, "; "))
}

func isModelName(filePath string) bool {
	return path.Ext(filePath) == ".bin" || slices.Contains(modelExtensions, path.Ext(filePath))
}

// isUnusedIndex reports an index without any of its shards, beside weights in
// another format. Downloading "*.json" and one format of a repository leaves one.
func isUnusedIndex(shardPaths []string, isPresent, isModelExtension map[string]bool) bool {
	return len(shardPaths) > 0 && len(isModelExtension) > 0 && !isModelExtension[path.Ext(shardPaths[0])] &&
		!slices.ContainsFunc(shardPaths, func(shardPath string) bool { return isPresent[shardPath] })
}

// listRequiredPaths returns the files without which a file cannot be used:
// ONNX external data, the adjacent shards of a GGUF model, or what DVC tracks.
func listRequiredPaths(table *layout.Table) []string {
	if match := ggufShard.FindStringSubmatch(table.Path); match != nil && (table.Format == layout.FormatGGUF || table.IsSkipped) {
		number, _ := strconv.Atoi(match[2]) // The pattern admits only digits.
		count, _ := strconv.Atoi(match[3])
		return []string{
			fmt.Sprintf("%s-%05d-of-%05d.gguf", match[1], max(number-1, 1), count),
			fmt.Sprintf("%s-%05d-of-%05d.gguf", match[1], min(number+1, count), count),
		}
	}
	if trackedPath, isPointer := strings.CutSuffix(table.Path, ".dvc"); isPointer && isModelName(trackedPath) {
		return []string{trackedPath}
	}
	return slices.Sorted(maps.Keys(table.ExternalTensors))
}
