package main_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// relativeLinkPattern captures the path and the fragment of a Markdown link without a scheme.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern  = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readProse(repository fs.FS, page string) string {
	return codeBlockPattern.ReplaceAllString(string(must(fs.ReadFile(repository, page))), "")
}

func listHeadingFragments(prose string) (fragments []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(prose, -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		fragments = append(fragments, strings.ReplaceAll(words, " ", "-"))
	}
	return fragments
}

func TestManualHasNoBrokenLinkOrUnlistedPage(t *testing.T) {
	t.Parallel()
	repository := os.DirFS("../..")
	manualPages := slices.Concat(must(fs.Glob(repository, "docs/*.md")), must(fs.Glob(repository, "docs/reference/*.md")))
	isListed, fragmentsByPage := map[string]bool{}, map[string][]string{}
	for _, page := range slices.Concat(must(fs.Glob(repository, "*.md")), manualPages, []string{"journal/README.md"}) {
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(readProse(repository, page), -1) {
			target, fragment := page, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(page), link[1])
			}
			isListed[target] = isListed[target] || page == "README.md"
			_, err := fs.Stat(repository, target)
			if err != nil {
				t.Errorf("%s has a broken link: %v", page, err)
				continue
			}
			if fragment != "" && fragmentsByPage[target] == nil {
				fragmentsByPage[target] = listHeadingFragments(readProse(repository, target))
			}
			if fragment != "" && !slices.Contains(fragmentsByPage[target], fragment) {
				t.Errorf("%s links to %s#%s, which matches no heading", page, target, fragment)
			}
		}
	}
	for _, page := range manualPages {
		if !isListed[page] {
			t.Errorf("README.md has no link to %s", page)
		}
	}
}
