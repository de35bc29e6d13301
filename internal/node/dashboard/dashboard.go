// Package dashboard serves the read-only web page of a node. Its files are static
// and hold nothing about the cluster: the page reads the HTTP API with the
// visitor's own token.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
	"strings"
)

// contentSecurityPolicy allows only this origin's files. Trusted Types without a
// policy make the browser refuse to parse any string as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; " +
	"trusted-types 'none'"

//go:embed assets
var assets embed.FS

// contentTypes does not depend on the host's MIME tables.
var contentTypes = map[string]string{
	".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml",
}

// ServeFile answers a request for "/" or for a file under "/assets/".
func ServeFile(writer http.ResponseWriter, request *http.Request) {
	name := strings.TrimPrefix(request.URL.Path, "/")
	if name == "" {
		name = "assets/index.html"
	}
	content, err := fs.ReadFile(assets, name)
	if err != nil {
		http.NotFound(writer, request)
		return
	}
	header := writer.Header()
	header.Set("Content-Type", contentTypes[path.Ext(name)]+"; charset=utf-8")
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Cache-Control", "no-cache")
	_, _ = writer.Write(content) // It fails only if the client has disconnected.
}
