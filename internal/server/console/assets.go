// Package console holds the read-only page that every node serves, and builds the data that it shows.
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"net/url"
)

// Path is the URL path of the page.
const Path = "/console/"

// contentSecurityPolicy allows only the node's own files and API. Trusted Types make the browser
// refuse every assignment of a string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets
var assets embed.FS

// NewAssetHandler serves the page under Path. Its files hold no member data, so they need no token.
func NewAssetHandler() http.Handler {
	files, _ := fs.Sub(assets, "assets") // The name is valid.
	fileServer := http.StripPrefix(Path, http.FileServerFS(files))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(writer, request)
	})
}

// FormatLink returns the address that signs in with token, which should be read-only because links get shared.
func FormatLink(apiURL, token string) string {
	return apiURL + Path + "#token=" + url.QueryEscape(token)
}
