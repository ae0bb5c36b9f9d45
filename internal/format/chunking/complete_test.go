package chunking

import (
	"archive/tar"
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"rackswarm/internal/format/chunking/layout/layouttest"
)

const lfsPointerText = "version https://git-lfs.github.com/spec/v1\noid sha256:4d7a214614ab2935c943f9e0ff69d22eadbb8f32b1258daaa5e2ca24d17e2393\nsize 12345\n"

var (
	smallTensors     = []layouttest.Tensor{{Name: "weight", Data: make([]byte, 4096)}}
	smallSafetensors = string(layouttest.EncodeSafetensors("", smallTensors))
	smallGGUF        = string(layouttest.EncodeGGUF("", smallTensors))
)

func formatShardIndex(extension string) string {
	return fmt.Sprintf(`{"metadata": {"total_size": 1}, "weight_map": {"a": "1.%s", "b": "2.%[1]s", "c": "2.%[1]s"}}`, extension)
}

func cutTree(t *testing.T, contents map[string]string, listOptions ListOptions, options CutOptions) error {
	t.Helper()
	listing, _ := listPaths(t, writeTree(t, contents), listOptions)
	_, err := listing.Cut(t.Context(), options)
	return err
}

func TestCutRefusesIncompleteSource(t *testing.T) {
	tests := map[string]map[string]string{
		`"model.safetensors" is a Git LFS pointer`:               {"model.safetensors": lfsPointerText},
		`"audio/sample.wav" is a Git LFS pointer`:                {"audio/sample.wav": lfsPointerText},
		`"model.pt" is a git-annex pointer`:                      {"model.pt": "/annex/objects/SHA256E-s5--4d7a.pt\n"},
		`"model.pt" is missing, but "model.pt.dvc" requires`:     {"model.pt.dvc": "outs:\n"},
		`".cache/4d7a.incomplete" is an unfinished download`:     {".cache/4d7a.incomplete": "", "model": "x"},
		`"model.bin.aria2" is an unfinished download`:            {"model.bin.aria2": "x", "model.bin": "x"},
		`"model.onnx" is an empty model file`:                    {"model.onnx": "", "config.json": "{}"},
		`"model.gguf" is a web page`:                             {"model.gguf": "\n<!DOCTYPE html><title>Sign in</title>"},
		`every file is empty, such as "a"`:                       {"a": "", "b": ""},
		`"m/2.safetensors" is missing, but "m/m.index.json" req`: {"m/m.index.json": formatShardIndex("safetensors"), "m/1.safetensors": smallSafetensors},
		`"1.bin" is missing, but "m.bin.index.json" requires`:    {"m.bin.index.json": formatShardIndex("bin")},
		`"1.safetensors" is missing`:                             {"m.index.json": formatShardIndex("safetensors"), "other.safetensors": smallSafetensors},
		`"m-00002-of-00003.gguf" is missing`:                     {"m-00001-of-00003.gguf": smallGGUF, "m-00003-of-00003.gguf": smallGGUF},
		`"m-00002-of-00002.safetensors" is missing`:              {"m-00001-of-00002.safetensors": smallSafetensors},
		`"m.bin.download/m.bin" is an unfinished download`:       {"m.bin.download/m.bin": "x"},
		`"model.bin" is an empty model file`:                     {"model.bin": "", "config.json": "{}"},
		`"1/model.plan" is an empty model file`:                  {"1/model.plan": "", "config.pbtxt": "x"},
		`"pytorch_model.bin" is a web page`:                      {"pytorch_model.bin": "<html>"},
		`"m.safetensors" is the response "Entry not found"`:      {"m.safetensors": "Entry not found"},
		`"m.onnx" is the response`:                               {"m.onnx": `{"error": "expired token"}`},
		`"m.gguf" has zeros in place of its header`:              {"m.gguf": strings.Repeat("\x00", 2*prefixSize) + "x"},
		`"m.safetensors" is truncated within its header`:         {"m.safetensors": smallSafetensors[:8]},
		`"m.safetensors.index.json" is a truncated shard index`:  {"m.safetensors.index.json": formatShardIndex("bin")[:50]},
	}
	for _, format := range layouttest.Formats {
		contents := map[string]string{}
		for path, content := range format.EncodeFiles("", smallTensors) {
			contents[path] = string(content)
		}
		if graph, hasGraph := contents["model.onnx"]; hasGraph && format.FileName != "model.onnx" {
			tests[`"model.onnx.data" is missing, but "model.onnx" requires`] = map[string]string{"model.onnx": graph}
		}
		contents[format.FileName] = contents[format.FileName][:4000]
		tests[fmt.Sprintf("%q is a truncated", format.FileName)] = contents
	}
	for expectedError, contents := range tests {
		err := cutTree(t, contents, ListOptions{}, CutOptions{})
		require.ErrorIs(t, err, ErrIncomplete, expectedError)
		require.ErrorContains(t, err, expectedError)
		require.NoError(t, cutTree(t, contents, ListOptions{AllowsIncomplete: true}, CutOptions{}))
	}
}

func TestCutAcceptsCompleteSource(t *testing.T) {
	for name, contents := range map[string]map[string]string{
		"unknown content under a model's name": {"model.safetensors": "text", "model.onnx": "text", "model.bin": "\x05\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\xff"},
		"an empty file among others":           {"__init__.py": "", "model": "x"},
		"a page about LFS":                     {"README": "A pointer:\n" + lfsPointerText, "index.html": "<html>"},
		"every shard":                          {"m.index.json": formatShardIndex("bin"), "1.bin": "x", "2.bin": "x"},
		"the index of another format":          {"m.bin.index.json": formatShardIndex("bin"), "model.safetensors": smallSafetensors},
		"another kind of index":                {"search.index.json": "[1]"},
		"shards numbered from 0":               {"m-00000-of-00002.safetensors": smallSafetensors, "m-00001-of-00002.safetensors": smallSafetensors},
		"a gap that the index has too":         {"m.index.json": `{"weight_map": {"a": "m-00002-of-00002.safetensors"}}`, "m-00002-of-00002.safetensors": smallSafetensors},
		"a Hugging Face cache":                 {"m/.no_exist/4d7a/model.safetensors": "", "m/.no_exist/4d7a/model.safetensors.index.json": "", "m/blobs/4d7a": "x"},
		"the root of a Hugging Face cache":     {".no_exist/4d7a/pytorch_model.bin": "", "blobs/4d7a": "x"},
		"AppleDouble metadata of an index":     {"m/._model.safetensors.index.json": "\x00\x05\x16\x07\x00\x02\x00\x00Mac OS X"},
		"path files of a Python environment":   {"lib/site-packages/easy-install.pth": "", "lib/dist-packages/a.pth": "import error_hook\n"},
		"an OpenVINO graph without constants":  {"model.xml": "<?xml version=\"1.0\"?>", "model.bin": ""},
		"HDF5 with an empty user block":        {"model.h5": strings.Repeat("\x00", prefixSize) + "\x89HDF"},
		"raw arrays":                           {"empty.bin": "", "weights.bin": "\x00\x00\x00\x00"},
		"every GGUF shard":                     {"m-00001-of-00002.gguf": smallGGUF, "m-00002-of-00002.gguf": smallGGUF},
	} {
		require.NoError(t, cutTree(t, contents, ListOptions{}, CutOptions{}), name)
	}
}

func TestCutChecksTheMergedRelease(t *testing.T) {
	base := layouttest.OpenFiles(map[string][]byte{"m.index.json": []byte(formatShardIndex("bin")), "1.bin": {1}})
	require.NoError(t, cutTree(t, map[string]string{"2.bin": ""}, ListOptions{}, CutOptions{BaseFiles: base}))
	require.ErrorContains(t, cutTree(t, nil, ListOptions{}, CutOptions{BaseFiles: base}), `"2.bin" is missing`)

	base = layouttest.OpenFiles(map[string][]byte{"data-00001-of-00002.bin": {1}, "m-00001-of-00002.safetensors": []byte(smallSafetensors)})
	require.ErrorContains(t, cutTree(t, nil, ListOptions{}, CutOptions{BaseFiles: base}), `"m-00002-of-00002.safetensors" is missing`)
	require.NoError(t, cutTree(t, map[string]string{"m-00002-of-00002.safetensors": smallSafetensors}, ListOptions{}, CutOptions{BaseFiles: base}))
}

func TestCutReadsAGraphOfTheBaseOnlyIfItsDataMayHaveChanged(t *testing.T) {
	format := layouttest.Formats[slices.IndexFunc(layouttest.Formats, func(format layouttest.Format) bool { return format.Name == "onnx-external" })]
	graph := layouttest.OpenFiles(map[string][]byte{"asr/model.onnx": format.EncodeFiles("", smallTensors)["model.onnx"]})
	err := cutTree(t, map[string]string{"asr/model.onnx.data": "short"}, ListOptions{}, CutOptions{BaseFiles: graph})
	require.ErrorContains(t, err, "truncated ONNX external data")
	err = cutTree(t, nil, ListOptions{}, CutOptions{BaseFiles: graph, DeletedPaths: []string{"asr/model.onnx.data"}})
	require.ErrorContains(t, err, `"asr/model.onnx.data" is missing`)

	graph[0].Reader = strings.NewReader("") // A read would fail.
	require.NoError(t, cutTree(t, map[string]string{"asr/config.json": "{}", "vad/weights": "x"}, ListOptions{}, CutOptions{BaseFiles: graph}))
}

func TestIndexWithoutShardsNeedsWeightsInAnotherFormat(t *testing.T) {
	for _, name := range []string{"training_args.bin", "optimizer.pt", "rng_state.pth", "mel_filters.npz", "adapter_model.bin", "vad.onnx", "samples.tar"} {
		contents := map[string]string{"model.safetensors.index.json": formatShardIndex("safetensors"), name: smallSafetensors}
		require.ErrorContains(t, cutTree(t, contents, ListOptions{}, CutOptions{}), `"1.safetensors" is missing`, name)
	}
	contents := map[string]string{"pytorch_model.bin.index.json": formatShardIndex("bin"), "model.safetensors": smallSafetensors, "training_args.bin": smallSafetensors}
	require.NoError(t, cutTree(t, contents, ListOptions{}, CutOptions{}))
}

func TestCutRefusesPlaceholdersOfModels(t *testing.T) {
	zeros := strings.Repeat("\x00", 2*prefixSize)
	for name, content := range map[string]string{
		"weights.dvc": "outs:\n- md5: 3863.dir\n  path: weights\n", "model.bin": zeros, "pytorch_model.bin": zeros, "ggml-base.bin": zeros,
		"model.safetensors.3CDfCFBE": smallSafetensors, "pytorch_model.bin.index.json": formatShardIndex("bin")[:50],
		"m-00001-of-000163.safetensors": smallSafetensors, "m-00001-of-00002.fp16.safetensors": smallSafetensors,
	} {
		require.ErrorIs(t, cutTree(t, map[string]string{name: content}, ListOptions{}, CutOptions{}), ErrIncomplete, name)
	}
	valid := map[string]string{
		"weights.dvc": "outs:\n- path: weights\n", "weights/a/b": "x", "notes.dvc": "text", "model.xml": "<net/>", "model.bin": zeros + "x",
		"weights.bin": zeros + "x", "model.pt.20270101": "x", "model.safetensors.3abcfed0": smallSafetensors,
	}
	require.NoError(t, cutTree(t, valid, ListOptions{}, CutOptions{}))
}

func TestLabelListIsNoErrorResponse(t *testing.T) {
	contents := map[string]string{"label_encoder.ckpt": "'billing_error' => 0\n'not found' => 1\n================\n'starting_index' => 0\n"}
	require.NoError(t, cutTree(t, contents, ListOptions{}, CutOptions{}))
}

func TestTruncatedTarWithManyMembersIsRefused(t *testing.T) {
	var archive strings.Builder
	writer := tar.NewWriter(&archive)
	for index := range 4200 {
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: strconv.Itoa(index), Size: 512}))
		_, err := writer.Write(bytes.Repeat([]byte{1}, 512))
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	for content, expectedErr := range map[string]error{archive.String(): nil, archive.String() + "signature": nil, archive.String()[:4150*1024]: ErrIncomplete} {
		require.ErrorIs(t, cutTree(t, map[string]string{"model.nemo": content}, ListOptions{}, CutOptions{}), expectedErr)
	}
}

func TestCutRefusesOtherIncompleteModels(t *testing.T) {
	encodeField := func(number protowire.Number, content string) string {
		return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), content))
	}
	externalTensor := encodeField(13, encodeField(1, "location")+encodeField(2, "data")) + "\x70\x01"
	const one = "\x01\x00\x00\x00\x00\x00\x00\x00"
	zero := strings.Repeat("\x00", 8)
	for name, content := range map[string]string{
		"gateway.pt": "503 Service Unavailable\n", "message.pt": `{"message": "Too Many Requests"}`, "comment.pt": "<!-- x -->\n<html>", "mark.pt": "\ufeff<?xml",
		"function.onnx": "\x08\x09" + encodeField(7, "") + encodeField(25, encodeField(7, encodeField(5, encodeField(5, externalTensor)))),
		// One tensor of 65,536 elements of type 99.
		"type.gguf": "GGUF\x03\x00\x00\x00" + one + zero + one + "w" + one[:4] + "\x00\x00" + one[:6] + "c\x00\x00\x00" + zero + strings.Repeat("x", 100),
	} {
		t.Run(name, func(t *testing.T) {
			require.ErrorIs(t, cutTree(t, map[string]string{name: content}, ListOptions{}, CutOptions{}), ErrIncomplete)
		})
	}
}

func TestDVCPointerRequiresThePathsThatItNames(t *testing.T) {
	for pointer, trackedPath := range map[string]string{
		"outs:\n- md5: 3863\n  path: weights.pt\n":                         "m/weights.pt",
		"deps:\n- path: upstream\nouts:\r\n- path: '../data/a b'\r\n":      "data/a b",
		"wdir: ..\nouts:\n- path: data/1\n  cloud:\n    path: elsewhere\n": "data/1",
		"wdir: ../..\nouts:\n- path: source/m/weights.pt\n":                "m/weights.pt",
	} {
		require.NoError(t, cutTree(t, map[string]string{"m/model.pt.dvc": pointer, trackedPath: "x"}, ListOptions{}, CutOptions{}))
		base := layouttest.OpenFiles(map[string][]byte{"m/model.pt.dvc": []byte(pointer), trackedPath: {1}})
		require.NoError(t, cutTree(t, nil, ListOptions{}, CutOptions{BaseFiles: base}))
		err := cutTree(t, map[string]string{"m/model.pt.dvc": pointer, "m/model.pt": "x"}, ListOptions{}, CutOptions{})
		require.ErrorContains(t, err, fmt.Sprintf("%q is missing", trackedPath))
	}
}

func TestTemporaryFileIsCheckedUnderItsFinalName(t *testing.T) {
	format := layouttest.Formats[slices.IndexFunc(layouttest.Formats, func(format layouttest.Format) bool { return format.FileName == "model.onnx" })]
	graph := string(format.EncodeFiles("", smallTensors)["model.onnx"])
	for _, name := range []string{"model.onnx.3fa9c07e", "model.onnx.3FA9C07E", ".model.onnx.Xq3k9Z"} {
		require.NoError(t, cutTree(t, map[string]string{name: graph}, ListOptions{}, CutOptions{}), name)
		for _, content := range []string{graph[:4000], "", strings.Repeat("\x00", prefixSize)} {
			require.ErrorIs(t, cutTree(t, map[string]string{name: content, "config.json": "{}"}, ListOptions{}, CutOptions{}), ErrIncomplete, name)
		}
	}
}

func TestFailedDownloadsOfArchivesAreRefused(t *testing.T) {
	zeros := strings.Repeat("\x00", 2*prefixSize)
	for name, content := range map[string]string{
		"a.tar.gz": "", "a.zip": "<html>", "a.tgz": zeros, "best.pth.tar": zeros, "a.tar": "404 Not Found", "tokenizer.model": "",
		"a.lzma": "", "a.pkl": "", "a.ort": "", "m-001-of-002.safetensors": smallSafetensors,
		"3epoch-00001-of-00003.safetensors": smallSafetensors, "rewriter-001-of-003.safetensors": smallSafetensors, "last-step-00001-of-00002.safetensors": smallSafetensors,
		"a.safetensors": "Too Many Requests", "a.gguf": "Bad Gateway\n", "a.onnx": "../.git/annex/objects/Xk/9z/SHA256E-s5/SHA256E-s5",
		"variables.data-00000-of-00002": "x", "variables.data-00001-of-00002": "x",
	} {
		require.ErrorIs(t, cutTree(t, map[string]string{name: content, "config.json": "{}"}, ListOptions{}, CutOptions{}), ErrIncomplete, name)
	}
	valid := map[string]string{"empty.tar": zeros, "variables.data-00000-of-00001": "x", "grammar.model": "error: invalid"}
	require.NoError(t, cutTree(t, valid, ListOptions{}, CutOptions{}))
}

func TestProgressInANameAndTextPicklesAreNoDefects(t *testing.T) {
	for name, content := range map[string]string{
		"model-step-500-of-2000.safetensors": smallSafetensors, "epoch-010-of-020.safetensors": smallSafetensors,
		"labels.pkl": "(lp0\nVok\np1\naVbilling_error\np2\na.",
	} {
		require.NoError(t, cutTree(t, map[string]string{name: content}, ListOptions{}, CutOptions{}))
	}
}

func TestUnpaddedTotalCountsShards(t *testing.T) {
	files := map[string]string{"model-001-of-120.safetensors": smallSafetensors}
	require.ErrorContains(t, cutTree(t, files, ListOptions{}, CutOptions{}), "model-002-of-120")
	files["model-002-of-120.safetensors"] = smallSafetensors
	require.ErrorContains(t, cutTree(t, files, ListOptions{}, CutOptions{}), "model-003-of-120")
}

func TestUnfinishedSourceUnderItsFinalNameIsRefused(t *testing.T) {
	const uncommitted = `{"init_timestamp_nsecs": 1, "commit_timestamp_nsecs": null}`
	// It has no tensor, and split.count is the 16-bit number 2.
	const shard = "GGUF\x03\x00\x00\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00" + "\x01\x00\x00\x00\x00\x00\x00\x00" + "\x0b\x00\x00\x00\x00\x00\x00\x00split.count\x02\x00\x00\x00\x02\x00"
	for expectedText, test := range map[string]struct{ refused, accepted map[string]string }{
		"Orbax":               {map[string]string{"1/_CHECKPOINT_METADATA": uncommitted}, map[string]string{"1/_CHECKPOINT_METADATA": `{"commit_timestamp_nsecs": 2}`}},
		"has not finished":    {map[string]string{"_CHECKPOINT_METADATA": uncommitted}, map[string]string{"_CHECKPOINT_METADATA": uncommitted, "commit_success.txt": "ok"}},
		"one of 2 shards":     {map[string]string{"model.gguf": shard, "other.gguf": smallGGUF}, map[string]string{"a.gguf": shard, "b.gguf": shard}},
		"unfinished download": {map[string]string{"model.engine.3fa9c07e": "engine"}, map[string]string{"model.engine.20270109": "engine", "notes.txt.3fa9c07e": "text"}},
	} {
		require.ErrorContains(t, cutTree(t, test.refused, ListOptions{}, CutOptions{}), expectedText)
		require.NoError(t, cutTree(t, test.accepted, ListOptions{}, CutOptions{}), expectedText)
	}
}

func TestShardNumbersNeedNoLeadingZeros(t *testing.T) {
	for first := range 2 {
		files := map[string]string{}
		for index := range 101 {
			files[fmt.Sprintf("model-%d-of-101.safetensors", first+index)] = smallSafetensors
		}
		require.NoError(t, cutTree(t, files, ListOptions{}, CutOptions{}))
	}
}
