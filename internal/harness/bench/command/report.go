package command

import (
	"errors"
	"os"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/report"
)

type reportCommand struct {
	Records []string `arg:"" type:"path" help:"Record files, or directories to search for them."`
	Plan    string   `required:"" type:"existingdir" placeholder:"DIR" help:"Plan directory."`
	Output  string   `type:"path" placeholder:"DIR" help:"Also write report.txt, report.json and latency.svg here."`
	JSON    bool     `name:"json" help:"Print JSON instead of text."`
}

func (*reportCommand) Help() string {
	return "Exits with status 1 unless the run passed.\n\nExample:\n\n  epilog-bench report --plan plan --output " +
		"results records"
}

func (c *reportCommand) Run() error {
	p, err := plan.Load(c.Plan)
	if err != nil {
		return err
	}
	result, err := report.Build(p, c.Records)
	if err != nil {
		return err
	}
	write := result.WriteText
	if c.JSON {
		write = result.WriteJSON
	}
	err = write(os.Stdout)
	if c.Output != "" {
		err = errors.Join(err, result.Save(c.Output))
	}
	if err == nil && !result.Passed {
		return errors.New("the run did not pass")
	}
	return err
}
