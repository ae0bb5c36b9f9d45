package lab

import (
	"cmp"
	"fmt"
	"hash/crc32"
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
		releases[release.Name] = release
	}
	return releases, nil
}

func (r *Release) generate(description *scenario.Scenario) (err error) {
	derived, isDerived := description.Derived[r.Name]
	spec := synthetic.Spec{
		SizeBytes: int64(description.Release.Size), Kind: synthetic.Kind(description.Release.Kind),
		WeightFileCount: description.Release.WeightFiles,
		Seed:            uint64(crc32.ChecksumIEEE([]byte(cmp.Or(derived.Parent, r.Name)))),
	}
	if isDerived {
		err = synthetic.WriteDerivedRelease(r.Directory, spec, synthetic.Change(derived.Change))
	} else {
		err = synthetic.WriteRelease(r.Directory, spec)
	}
	if err != nil {
		return err
	}
	if err := history.WriteMarker(r.Directory, r.Name); err != nil {
		return err
	}
	r.Tree, err = history.HashTree(r.Directory)
	return err
}
