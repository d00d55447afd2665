package labcommands

import (
	"embed"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"
)

// topicFiles holds one help topic per file. The first line of each is its summary.
//
//go:embed topics/*.txt
var topicFiles embed.FS

// NewHelpTopics returns the pages of `lindqvist-lab help TOPIC`, as commands that run nothing.
func NewHelpTopics() (topics []*cobra.Command) {
	entries, _ := fs.ReadDir(topicFiles, "topics") // Reads of embedded files cannot fail.
	for _, entry := range entries {
		text, _ := fs.ReadFile(topicFiles, "topics/"+entry.Name())
		summary, _, _ := strings.Cut(string(text), "\n")
		topics = append(topics, &cobra.Command{Use: strings.TrimSuffix(entry.Name(), ".txt"), Short: summary, Long: string(text)})
	}
	return topics
}
