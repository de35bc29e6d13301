package cli

import (
	"runtime"

	"github.com/hulvane/epilog/internal/base/buildinfo"
)

type versionCommand struct{ outputFlags }

func (*versionCommand) Help() string { return "Example:\n\n\tepilog version --json" }

func (c *versionCommand) Run(streams *console) error {
	result := struct {
		Version  string `json:"version"`
		Go       string `json:"go"`
		Platform string `json:"platform"`
	}{buildinfo.GetVersion(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
	return c.printResult(streams, result, "epilog %s (%s, %s)", result.Version, result.Go, result.Platform)
}
