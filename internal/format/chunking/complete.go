package chunking

import (
	"bytes"
	"cmp"
	"encoding/json"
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

const (
	emptyModelDefect = "is an empty model file"
	checkpointDefect = "belongs to a checkpoint that Orbax has not finished"
	zeroHeaderDefect = "has zeros in place of its header, as a preallocated download has"
)

// minModelSize is the size of a safetensors file without tensors. Every other format needs more.
const minModelSize = 10

var (
	// downloadName matches those of huggingface_hub, browsers, aria2, rclone, gsutil, WinSCP, qBittorrent and AzCopy.
	downloadName = regexp.MustCompile(`(?i)\.(incomplete|part|partial|(cr|op)?download|aria2|gstmp|filepart|!qb)$|\.download/|(^|/)\.azDownload-`)
	// modelExtensions are those of model formats that start with a header.
	modelExtensions = []string{".safetensors", ".gguf", ".onnx", ".nemo", ".pt", ".pth", ".ckpt", ".npz", ".npy", ".plan", ".engine", ".h5", ".keras", ".tflite"}
	// genericModelName matches model files whose extension other files have too.
	genericModelName = regexp.MustCompile(`(?i)(model|weights|ggml)[^/]*\.(bin|pb|msgpack)$`)
	// headerModelName matches those of genericModelName whose format has a header, unlike a raw array.
	headerModelName = regexp.MustCompile(`(?i)(^|/)(model|[^/]*(pytorch|adapter)_model[^/]*|ggml[^/]*)\.bin$|\.(pb|msgpack)$`)
	// containerName matches archives, pickles, and ORT and SentencePiece models, which have a header too.
	containerName = regexp.MustCompile(`(?i)\.(zip|t?gz|t?xz|t?bz2|t?zst|lz4|lzma|pkl|ort)$|(model|weights|checkpoint|\.pth?)[^/]*\.tar$|(tokenizer|piece)[^/]*\.model$`)
	// weightsName matches the names that libraries give to the weights of a whole model, unlike a trainer's state or an adapter.
	weightsName = regexp.MustCompile(`(?i)^((diffusion_)?(pytorch|flax)_|tf_|openvino_|(en|de)coder_)?model([-.].*|_.*\.onnx)$|^(consolidated|weights)\.|^ggml|\.(gguf|nemo)$`)
	// weightsVariant matches the part of a name that distinguishes copies of one model with the same extension: Mistral's own layout, and a precision.
	weightsVariant = regexp.MustCompile(`^consolidated\b|\.([bf][fp]\d+|(non_)?ema)\b`)
	// randomSuffix matches the temporary names of the AWS CLI, and also names with a date or a commit.
	randomSuffix = regexp.MustCompile(`\.\w+\.[[:xdigit:]]{8}$`)
	// dateSuffix matches those of randomSuffix that are a date.
	dateSuffix = regexp.MustCompile(`\.20\d\d[01]\d[0-3]\d$`)
	// rsyncName matches the temporary names of rsync.
	rsyncName = regexp.MustCompile(`(^|/)\.[^/]+\.\w+\.[[:alnum:]]{6}$`)
	// auxiliaryPath matches files that only have the name of a model file: the empty markers of absent
	// files in a huggingface_hub cache, AppleDouble metadata, and Python's path configuration files.
	auxiliaryPath = regexp.MustCompile(`(^|/)(\.no_exist/|\._[^/]*$|(site|dist)-packages/[^/]*\.pth$)`)

	lfsPointer   = regexp.MustCompile(`^version https://(git-lfs|hawser)\.github\.com/spec/v1\r?\n(ext-.*\n)*oid `)
	annexPointer = regexp.MustCompile(`^((\.\./)*\.git)?/annex/objects/\S+\s*$`)
	// labelList matches a label encoder of SpeechBrain, which is text under the name of a checkpoint.
	labelList = regexp.MustCompile(`^.+ => \d+\r?(\n|$)`)
	// textPickle matches protocol 0, by an entry of its memo and its last opcode.
	textPickle = regexp.MustCompile(`(?s)(\n|\([ld])p\d+\n.*\.$`)
	htmlPage   = regexp.MustCompile(`(?i)^\x{feff}?\s*<(!doctype html|html|\?xml|!--\s)`)
	// errorResponse matches the body that curl saves without --fail or --location.
	errorResponse = regexp.MustCompile(`(?i)^[[:print:]\s]*(error|not found|denied|invalid|unauthori[sz]ed|forbidden|restricted|redirect|too many requests|bad (gateway|request)|unavailable|gateway time-?out|^[45]\d\d |^\{\s*"(message|detail)")[[:print:]\s]*$`)
	shardName     = regexp.MustCompile(`(?s)^(.*)-(\d{3,6})-of-(\d{3,6})((?:\.\w+)?\.(?:gguf|safetensors|bin))$`)
	// progressName matches the name of a checkpoint that counts the progress of a training, not shards.
	progressName = regexp.MustCompile(`(?i)(\b|_)(step|epoch|iter(ation)?)-\d{3,4}-of-\d+\.[^/]*$`)
	// tensorFlowShardName has the groups of shardName. Its numbers always start at 0.
	tensorFlowShardName = regexp.MustCompile(`(?s)^(.*\.data)-(\d{5})-of-(\d{5})()$`)
)

// findDefect checks a file by its name and its first bytes. Unknown content is no defect, since it may be encrypted.
func findDefect(filePath string, prefix []byte) string {
	hasHeader := slices.Contains(modelExtensions, strings.ToLower(path.Ext(filePath)))
	isModel := hasHeader || genericModelName.MatchString(filePath) || containerName.MatchString(filePath) || path.Ext(filePath) == ".tar"
	switch {
	case downloadName.MatchString(filePath), randomSuffix.MatchString(filePath) && hasMixedCase(path.Ext(filePath)):
		return "is an unfinished download"
	case unfinishedCheckpoint.MatchString(filePath):
		return checkpointDefect
	case path.Base(filePath) == orbaxMetadataName && uncommittedCheckpoint.Match(prefix):
		return checkpointDefect
	case lfsPointer.Match(prefix):
		return "is a Git LFS pointer, not the file itself (run git lfs pull)"
	case annexPointer.Match(prefix):
		return "is a git-annex pointer, not the file itself"
	case auxiliaryPath.MatchString(filePath):
	case isModel && len(prefix) == 0:
		return emptyModelDefect
	case isModel && htmlPage.Match(prefix):
		return "is a web page, not a model file"
	case isModel && len(prefix) < prefixSize && errorResponse.Match(prefix) && !labelList.Match(prefix) && !textPickle.Match(prefix):
		return fmt.Sprintf("is the response %.60q, not a model file", prefix)
	case strings.EqualFold(path.Ext(filePath), ".h5"): // HDF5 may start with a user block of any size and content.
	case (hasModelHeader(filePath) || containerName.MatchString(filePath)) && len(bytes.TrimLeft(prefix, "\x00")) == 0:
		return zeroHeaderDefect
	case hasHeader && len(prefix) < minModelSize && bytes.Contains(prefix, []byte{0}):
		return "is truncated within its header"
	case (strings.Contains(filePath, ".safetensors.index.") || strings.Contains(filePath, ".bin.index.")) &&
		isShardIndex(filePath) && len(prefix) < maxReferrerSize && !json.Valid(prefix):
		return "is a truncated shard index"
	}
	return ""
}

// getFinalPath returns the path to which a download would rename the temporary file at filePath, or else filePath.
func getFinalPath(filePath string) string {
	directory, name := path.Split(strings.TrimSuffix(filePath, path.Ext(filePath)))
	switch {
	case randomSuffix.MatchString(filePath):
		return directory + name
	case rsyncName.MatchString(filePath):
		return directory + name[1:]
	default:
		return filePath
	}
}

// hasModelHeader reports whether filePath names a model of a format with a header, unlike a raw array.
func hasModelHeader(filePath string) bool {
	return slices.Contains(modelExtensions, strings.ToLower(path.Ext(filePath))) || genericModelName.MatchString(filePath) && headerModelName.MatchString(filePath)
}

func hasMixedCase(text string) bool {
	return text != strings.ToLower(text) && text != strings.ToUpper(text)
}

// checkComplete returns an error that names the defective files, and those that are missing.
func checkComplete(tables []layout.Table, inspections []inspection) error {
	var defects []string
	var sizeBytes int64
	isIndexed := listIndexedShards(inspections)
	isPresent := make(map[string]bool, len(tables))
	formatsByDirectory := listWeightsFormats(tables, isIndexed)
	for _, table := range tables {
		for entryPath := table.Path; !isPresent[entryPath]; entryPath = path.Dir(entryPath) {
			isPresent[entryPath] = true
		}
		sizeBytes += table.Size
	}
	isReported, isSourceShardSet := map[string]bool{}, listSourceShardSets(tables)
	for index, table := range tables {
		if defect := describeFileDefect(&table, inspections[index], isPresent); defect != "" {
			defects = append(defects, fmt.Sprintf("%q %s", table.Path, defect))
		}
		shardPaths := inspections[index].shardPaths
		if isUnusedIndex(shardPaths, isPresent, formatsByDirectory[path.Dir(table.Path)]) {
			shardPaths = nil
		}
		if isStaleIndex(shardPaths, isPresent, isSourceShardSet) {
			// An immutable revision is as its author made it. A directory may be receiving the shards of the index.
			if shardPaths = nil; !inspections[index].isImmutable {
				defects = append(defects, fmt.Sprintf("%q names only missing shards, beside those of another set (if it is stale, leave it out with --exclude)", table.Path))
			}
		}
		if !isIndexed[table.Path] && (table.Format != "" || table.IsSkipped && path.Ext(table.Path) != ".bin" || tensorFlowShardName.MatchString(table.Path)) {
			shardPaths = append(shardPaths, listAdjacentShards(table.Path, isPresent)...)
		}
		for _, required := range slices.Concat(shardPaths, inspections[index].trackedPaths, slices.Sorted(maps.Keys(table.ExternalTensors))) {
			if !isPresent[required] && !isReported[required] {
				isReported[required] = true
				defects = append(defects, fmt.Sprintf("%q is missing, but %q requires it", required, table.Path))
			}
		}
	}
	defects = append(defects, listRenamedShardDefects(tables)...)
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

// describeFileDefect returns the defect of the file itself, or "" if it has none or a file beside it explains that.
func describeFileDefect(table *layout.Table, inspected inspection, isPresent map[string]bool) string {
	defect := cmp.Or(inspected.defect, findUnwrittenRange(table, inspected.holes))
	// The weights of an OpenVINO graph have no header, and are empty if it has no constants.
	isRawWeights := (defect == emptyModelDefect || defect == zeroHeaderDefect) && isPresent[strings.TrimSuffix(table.Path, ".bin")+".xml"]
	isCommitted := defect == checkpointDefect && path.Base(table.Path) == orbaxMetadataName && inspected.hasCommitMarker
	switch {
	case defect != "" && !isRawWeights && !isCommitted:
		return defect
	case table.IsTruncated && table.Format == "ZIP":
		return fmt.Sprintf("is a truncated ZIP file of %d bytes, or has a damaged header", table.Size)
	case table.IsTruncated:
		return fmt.Sprintf("is a truncated %s file of %d bytes", table.Format, table.Size)
	}
	return ""
}

// listWeightsFormats returns, by directory, the getWeightsFormat of each file that holds a model's weights.
func listWeightsFormats(tables []layout.Table, isIndexed map[string]bool) map[string]map[string]bool {
	formatsByDirectory := map[string]map[string]bool{}
	for _, table := range tables {
		isWeights := isIndexed[table.Path] || weightsName.MatchString(path.Base(table.Path))
		if directory := path.Dir(table.Path); isWeights && (table.Format != "" || table.IsSkipped && isModelName(table.Path)) {
			if formatsByDirectory[directory] == nil {
				formatsByDirectory[directory] = map[string]bool{}
			}
			formatsByDirectory[directory][getWeightsFormat(table.Path)] = true
		}
	}
	return formatsByDirectory
}

// getWeightsFormat returns the variant and the extension in the name of a model's weights.
func getWeightsFormat(filePath string) string {
	return weightsVariant.FindString(path.Base(filePath)) + path.Ext(filePath)
}

func listIndexedShards(inspections []inspection) map[string]bool {
	isIndexed := map[string]bool{}
	for _, inspected := range inspections {
		for _, shardPath := range inspected.shardPaths {
			isIndexed[shardPath] = true
		}
	}
	return isIndexed
}

func isModelName(filePath string) bool {
	return path.Ext(filePath) == ".bin" || slices.Contains(modelExtensions, path.Ext(filePath))
}

// isUnusedIndex reports an index without any of its shards, beside weights in
// another format. Downloading "*.json" and one format of a repository leaves one.
func isUnusedIndex(shardPaths []string, isPresent, isPresentFormat map[string]bool) bool {
	return len(shardPaths) > 0 && len(isPresentFormat) > 0 && !isPresentFormat[getWeightsFormat(shardPaths[0])] &&
		!slices.ContainsFunc(shardPaths, func(shardPath string) bool { return isPresent[shardPath] })
}

// getShardSetName returns filePath without its numbers, or "" if it names no shard.
func getShardSetName(filePath string) string {
	if match := shardName.FindStringSubmatch(filePath); match != nil && !progressName.MatchString(filePath) {
		return match[1] + match[4]
	}
	return ""
}

// listSourceShardSets marks the getShardSetName of each model that no base release supplies.
func listSourceShardSets(tables []layout.Table) map[string]bool {
	isListed := map[string]bool{}
	for _, table := range tables {
		if table.Format != "" && getShardSetName(table.Path) != "" {
			isListed[getShardSetName(table.Path)] = true
		}
	}
	return isListed
}

// isStaleIndex reports an index without any of its shards, beside shards of the same name with another count. A quantized copy of a repository may keep one.
func isStaleIndex(shardPaths []string, isPresent, isSourceShardSet map[string]bool) bool {
	return len(shardPaths) > 0 && !slices.ContainsFunc(shardPaths, func(shardPath string) bool {
		return isPresent[shardPath] || !isSourceShardSet[getShardSetName(shardPath)]
	})
}

// listRenamedShardDefects describes each shard of a GGUF model that lacks its number in its name, and whose directory has too few shards.
func listRenamedShardDefects(tables []layout.Table) (defects []string) {
	type shardSet struct {
		directory  string
		shardCount int // zero for the files of a base release, whose headers are not read
	}
	fileCounts := map[shardSet]int{}
	for _, table := range tables {
		if table.ShardCount > 1 || table.IsSkipped && path.Ext(table.Path) == ".gguf" {
			fileCounts[shardSet{path.Dir(table.Path), table.ShardCount}]++
		}
	}
	for _, table := range tables {
		directory := path.Dir(table.Path)
		if table.ShardCount > 1 && getShardSetName(table.Path) == "" && fileCounts[shardSet{directory, table.ShardCount}]+fileCounts[shardSet{directory, 0}] < table.ShardCount {
			defects = append(defects, fmt.Sprintf("%q is one of %d shards, of which others are missing", table.Path, table.ShardCount))
		}
	}
	return defects
}

// listAdjacentShards returns the shards before and after filePath, if its name numbers it. Numbers start at 0 or 1.
func listAdjacentShards(filePath string, isPresent map[string]bool) []string {
	match, first := shardName.FindStringSubmatch(filePath), 1
	if match == nil {
		match, first = tensorFlowShardName.FindStringSubmatch(filePath), 0
	}
	if match == nil || progressName.MatchString(filePath) {
		return nil
	}
	number, _ := strconv.Atoi(match[2]) // The pattern admits only digits.
	count, _ := strconv.Atoi(match[3])
	formatPath := func(number int) string {
		if unpadded := fmt.Sprintf("%s-%d-of-%s%s", match[1], number, match[3], match[4]); isPresent[unpadded] {
			return unpadded
		}
		return fmt.Sprintf("%s-%0*d-of-%s%s", match[1], len(match[2]), number, match[3], match[4])
	}
	if isPresent[formatPath(0)] {
		first = 0
	}
	return []string{formatPath(max(number-1, first)), formatPath(max(number, min(number+1, first+count-1)))}
}
