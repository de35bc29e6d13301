package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/hulvane/epilog/client"
)

// explainKey is `get --explain`. Like `get`, it exits with code 3 if the site lacks the key.
func (c *getCommand) explainKey(ctx context.Context, streams *console, connection *client.Client, key string) error {
	explanation, err := connection.Explain(ctx, key, c.buildOptions()...)
	if err != nil {
		return err
	}
	if err := c.printResult(streams, explanation, "%s", formatExplanation(key, &explanation)); err != nil {
		return err
	} else if !explanation.Found {
		return &client.Error{Code: client.NotFound, Message: "the key does not exist"}
	}
	return nil
}

func formatExplanation(key string, explanation *client.Explanation) string {
	location := "at site " + explanation.Site
	if explanation.Site == client.BaseSite {
		location = "in the base"
	}
	heading := fmt.Sprintf("index %d, %s: %s", explanation.Index, location, key)
	switch decider := explanation.DecidedBy; {
	case decider != nil && !explanation.Found:
		return fmt.Sprintf("%s is removed by %s", heading, describeOverlaySummary(decider))
	case decider != nil && explanation.InBase:
		return fmt.Sprintf("%s is set by %s, which hides the base's value", heading, describeOverlaySummary(decider))
	case decider != nil:
		return fmt.Sprintf("%s is added by %s", heading, describeOverlaySummary(decider))
	case explanation.Hidden != nil:
		return fmt.Sprintf("%s is a temporary key, which hides %s", heading, describeOverlaySummary(explanation.Hidden))
	case explanation.Found:
		return heading + " has the base's value; no rollout or override decides it"
	}
	return heading + " does not exist; no rollout or override decides it"
}

func describeOverlaySummary(summary *client.OverlaySummary) string {
	audience := strings.Join(summary.Only, ", ")
	if summary.Finished {
		audience = "every site"
	}
	return fmt.Sprintf("the %s of %q for %s, since index %d", summary.Kind, summary.Prefix, audience,
		summary.StartIndex)
}
