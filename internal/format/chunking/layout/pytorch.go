package layout

import (
	"archive/zip"
	"io"
	"path"
	"slices"
	"strings"
)

const (
	maxPickleSize  = 64 << 20
	maxPickleDepth = 64
)

// pyTorchTypes is indexed by the class of a typed storage, or by a tensor's dtype.
var pyTorchTypes = map[pickleGlobal]ElementType{
	"torch.BFloat16Storage": BF16, "torch.HalfStorage": FP16, "torch.FloatStorage": FP32, "torch.DoubleStorage": FP64,
	"torch.CharStorage": Int8, "torch.QInt8Storage": Int8, "torch.ByteStorage": Uint8, "torch.QUInt8Storage": Uint8,
	"torch.float8_e4m3fn": FP8E4M3, "torch.float8_e5m2": FP8E5M2,
}

// pyTorchStorage is a member of a checkpoint, described by the first tensor that refers to it.
type pyTorchStorage struct {
	name        string
	elementType ElementType
	shape       []int64
}

func (s pyTorchStorage) describeMember(member Tensor) Tensor {
	member.Name, member.Type = s.name, s.elementType
	// The storage of a view has elements outside the view's shape.
	if s.elementType == Opaque || countElements(s.shape)*int64(s.elementType.GetSize()) == member.Size {
		member.Shape = s.shape
	}
	return member
}

// storageFinder walks the object graph of a checkpoint.
type storageFinder struct {
	directory string // holds the storages
	storages  map[string]pyTorchStorage
	isVisited map[*pickleObject]bool
}

// readPyTorchStorages describes the storages of a checkpoint by member name.
// Members are numbered in order of use, so only data.pkl has stable names. The
// result is empty if archive has no valid data.pkl.
func readPyTorchStorages(archive *zip.Reader) map[string]pyTorchStorage {
	index := slices.IndexFunc(archive.File, func(member *zip.File) bool { return path.Base(member.Name) == "data.pkl" })
	// PyTorch never compresses it, and inflating would escape the limit on reads.
	if index < 0 || archive.File[index].Method != zip.Store || archive.File[index].UncompressedSize64 > maxPickleSize {
		return nil
	}
	member := archive.File[index]
	reader, err := member.Open()
	if err != nil {
		return nil
	}
	defer reader.Close()
	// The checksum is optional in a checkpoint, so only the content is checked.
	pickle, _ := io.ReadAll(reader)
	root, err := parsePickle(pickle)
	if err != nil {
		return nil
	}
	finder := storageFinder{
		directory: strings.TrimSuffix(member.Name, ".pkl") + "/",
		storages:  map[string]pyTorchStorage{},
		isVisited: map[*pickleObject]bool{},
	}
	finder.visitValue(root, "", 0)
	return finder.storages
}

// visitValue finds the tensors in value, which the keys joined in name lead to.
func (f *storageFinder) visitValue(value any, name string, depth int) {
	object, isObject := value.(*pickleObject)
	if !isObject || f.isVisited[object] || depth > maxPickleDepth {
		return
	}
	f.isVisited[object] = true
	if strings.HasPrefix(string(object.class), "torch._utils._rebuild_") && f.addStorage(object.arguments, name) {
		return
	}
	// A Parameter wraps its tensor in a call, and a Module keeps its own in its state.
	f.visitValue(object.arguments.getValue(0), name, depth+1)
	f.visitValue(object.state, name, depth+1)
	for index, item := range object.values {
		if _, isObject := item.(*pickleObject); !isObject {
			continue
		}
		if key := object.formatKey(index); len(name)+len(key) < maxNameLength {
			f.visitValue(item, strings.TrimPrefix(name+"."+key, "."), depth+1)
		}
	}
}

// addStorage reports whether arguments are those of a tensor: (storage, offset,
// shape, stride, ...), where storage is the ID ("storage", class, key, device, size).
func (f *storageFinder) addStorage(arguments *pickleObject, name string) bool {
	storageID, _ := arguments.getValue(0).(*pickleObject)
	shape, isTuple := arguments.getValue(2).(*pickleObject)
	key, hasKey := storageID.getValue(2).(string)
	if !isTuple || !hasKey || len(shape.values) > maxRank || len(key)+len(f.directory) > maxNameLength {
		return false
	}
	// Newer types have an untyped storage, and the dtype as the seventh argument.
	class, hasType := arguments.getValue(6).(pickleGlobal)
	if !hasType {
		class, _ = storageID.getValue(1).(pickleGlobal)
	}
	storage := pyTorchStorage{name: name, elementType: pyTorchTypes[class]}
	for _, value := range shape.values {
		dimension, _ := value.(int64)
		storage.shape = append(storage.shape, dimension)
	}
	if _, isKnown := f.storages[f.directory+key]; !isKnown {
		f.storages[f.directory+key] = storage
	}
	return true
}
