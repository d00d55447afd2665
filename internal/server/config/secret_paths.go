package config

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// checkSecretsOutsideData keeps keys out of backups, which anyone with the API token can download.
func (r *resolver) checkSecretsOutsideData(f *File) {
	if f.DataDirectory == "" {
		return
	}
	getAbsolutePath := func(path string) string {
		absolute, err := filepath.Abs(ResolvePath(r.directory, path))
		r.recordError("data_directory", err)
		return absolute
	}
	dataDirectory := getAbsolutePath(f.DataDirectory)
	dataRoots := appendLinkTargets(nil, dataDirectory)
	paths := append([]string{f.Keys.IdentityFile, f.Keys.ConsensusFile, f.Keys.PaymentFile, f.Keys.RotatedDirectory, f.API.TokenFile, f.API.TokensDirectory, f.API.TLSKeyFile}, f.Keys.MemoFiles...)
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return path == "" }) {
		relative, err := filepath.Rel(dataDirectory, getAbsolutePath(path))
		if (err == nil && filepath.IsLocal(relative)) || isWithin(getAbsolutePath(path), dataRoots) ||
			slices.ContainsFunc(appendLinkTargets(nil, getAbsolutePath(path)), func(target linkTarget) bool { return isWithin(target.path, dataRoots) }) {
			r.recordError("data_directory", fmt.Errorf("%q contains %s, which a backup would disclose; keep keys and tokens outside it", f.DataDirectory, path))
			return
		}
	}
}

// linkTarget is an existing file or directory, with a path that has no symbolic link.
type linkTarget struct {
	path string
	info fs.FileInfo
}

// appendLinkTargets appends what path leads to, and the same for each symbolic link below that. It skips what it cannot read.
func appendLinkTargets(targets []linkTarget, path string) []linkTarget {
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil || isWithin(resolved, targets) {
		return targets
	}
	info, err := os.Stat(resolved)
	if err != nil {
		return targets
	}
	targets = append(targets, linkTarget{resolved, info})
	_ = filepath.WalkDir(resolved, func(child string, entry fs.DirEntry, err error) error { // The function returns no error.
		if err == nil && entry.Type() == fs.ModeSymlink {
			targets = appendLinkTargets(targets, child)
		}
		return nil
	})
	return targets
}

// isWithin reports whether the absolute path, which need not exist, leads to one of roots or below it. It compares
// files and not names, which a bind mount would change.
func isWithin(path string, roots []linkTarget) bool {
	for {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			path = resolved
		}
		info, err := os.Stat(path)
		if err == nil && slices.ContainsFunc(roots, func(root linkTarget) bool { return os.SameFile(root.info, info) }) {
			return true
		}
		if path == filepath.Dir(path) {
			return false
		}
		path = filepath.Dir(path)
	}
}
