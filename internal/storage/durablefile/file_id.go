package durablefile

import "strings"

// unknownFileID is the result of GetFileID for a file that the host cannot identify.
const unknownFileID = "unknown"

// HasFileID reports whether the file or directory at path is the one for which GetFileID returned storedID.
// A file that the host cannot identify has no ID.
func HasFileID(path, storedID string) bool {
	id := GetFileID(path)
	// Releases 0.3.0 and 0.4.0 stored an inode number without its generation.
	return id != unknownFileID && (id == storedID || strings.HasPrefix(id, storedID+" generation "))
}
