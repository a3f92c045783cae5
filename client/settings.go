package client

import (
	"context"

	"github.com/leasemap/leasemap/api"
)

const settingsPath = "/v1/settings"

// Settings lists the cluster's settings.
func (c *Client) Settings(ctx context.Context) (answer api.SettingsAnswer, err error) {
	err = c.Get(ctx, settingsPath, nil, &answer)
	return answer, err
}

// ChangeSetting changes a setting for the whole cluster. It needs the admin token.
func (c *Client) ChangeSetting(ctx context.Context, change api.SettingChange) (answer api.SettingChanged, err error) {
	err = c.Post(ctx, settingsPath, change, &answer)
	return answer, err
}
