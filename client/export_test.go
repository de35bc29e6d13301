package client

import "time"

// SetResendWindow stands in for the passing of the cluster's 10 minutes.
func (c *Client) SetResendWindow(window time.Duration) { c.resendWindow = window }
