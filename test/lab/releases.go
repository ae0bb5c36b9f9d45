package lab

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"rackswarm/test/lab/history"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/synthetic"
)

// sourcesDirectoryName is the subdirectory of the testbed that holds one directory per release.
const sourcesDirectoryName = "sources"

// generateReleases writes every release that a step names below directory.
func generateReleases(description *scenario.Scenario, directory string) (map[string]*Release, error) {
	releases := map[string]*Release{}
	for _, step := range description.Steps {
		if step.Release == "" || releases[step.Release] != nil {
			continue
		}
		release := &Release{Name: step.Release, Directory: filepath.Join(directory, sourcesDirectoryName, step.Release)}
		if err := release.generate(description); err != nil {
			return nil, fmt.Errorf("generate release %s: %w", release.Name, err)
		}
		if derived := description.Derived[release.Name]; derived.IsPartial {
			if err := release.linkChangedFiles(releases[derived.Parent]); err != nil {
				return nil, fmt.Errorf("collect the changed files of release %s: %w", release.Name, err)
			}
		}
		releases[release.Name] = release
	}
	return releases, nil
}

func (r *Release) generate(description *scenario.Scenario) (err error) {
	rootName, changes := description.ListChanges(r.Name)
	spec := synthetic.Spec{
		SizeBytes: int64(description.Release.Size), Kind: synthetic.Kind(description.Release.Kind),
		WeightFileCount: description.Release.WeightFiles,
		Seed:            uint64(crc32.ChecksumIEEE([]byte(rootName))),
	}
	if share := description.Channels[r.Name].SizeShare; share > 0 {
		spec.SizeBytes = int64(share * float64(spec.SizeBytes))
	}
	if err := synthetic.WriteDerivedRelease(r.Directory, spec, changes...); err != nil {
		return err
	}
	if err := history.WriteMarker(r.Directory, r.Name); err != nil {
		return err
	}
	r.Tree, err = history.HashTree(r.Directory)
	return err
}

// PartialRelease is the difference between a release and its parent.
type PartialRelease struct {
	ParentName   string
	Directory    string // holds the new and changed files
	DeletedPaths []string
}

// linkChangedFiles sets Partial.
func (r *Release) linkChangedFiles(parent *Release) error {
	if parent == nil {
		return errors.New("no earlier step names its parent")
	}
	r.Partial = &PartialRelease{ParentName: parent.Name, Directory: r.Directory + ".partial"}
	for path := range parent.Tree {
		if _, isKept := r.Tree[path]; !isKept {
			r.Partial.DeletedPaths = append(r.Partial.DeletedPaths, path)
		}
	}
	for path, file := range r.Tree {
		if file == parent.Tree[path] {
			// The parent's copy serves both, which saves the disk a whole release.
			own := filepath.Join(r.Directory, path)
			if err := errors.Join(os.Remove(own), os.Link(filepath.Join(parent.Directory, path), own)); err != nil {
				return err
			}
			continue
		}
		link := filepath.Join(r.Partial.Directory, path)
		if err := errors.Join(os.MkdirAll(filepath.Dir(link), 0o755), os.Link(filepath.Join(r.Directory, path), link)); err != nil {
			return err
		}
	}
	return nil
}
