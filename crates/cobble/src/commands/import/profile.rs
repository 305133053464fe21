//! The other store's key and region, from where the AWS CLI keeps them: the environment, or a profile in two files.
//! Nothing here asks a server or runs a program.

use std::{env, fs, io::ErrorKind, path::PathBuf};

use anyhow::{Context, Result, anyhow};
use cobble_admin::api::Store;
use configparser::ini::Ini;

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|value| !value.is_empty())
}

/// A file that does not exist is empty.
fn read(variable_name: &str, file: &str) -> Result<Ini> {
    let path = variable(variable_name).map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".aws").join(file)));
    let (path, mut ini) = (path.unwrap_or_default(), Ini::new_cs());
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    // A secret may hold `#` or `;`, and the parser's complaint may quote one.
    ini.set_inline_comment_symbols(Some(&[]));
    let parsed = ini.read(encoding_rs::UTF_8.decode(&bytes).0.into_owned());
    parsed
        .map(|_| ini)
        .map_err(|_| anyhow!("{} is not as the AWS CLI writes it; check it with `aws configure list`", path.display()))
}

/// As for the AWS CLI, capitals count in the name of a profile, and not in that of a field.
fn get(file: &Ini, profile: &str, field: &str) -> Option<String> {
    file.get_map_ref().get(profile)?.iter().find(|(name, _)| name.eq_ignore_ascii_case(field))?.1.clone()
}

/// It has no URL yet. A `named` profile goes before a key in the environment.
pub fn credentials(named: Option<&str>) -> Result<Store> {
    let name = named.map(Into::into).or_else(|| variable("AWS_PROFILE")).unwrap_or_else(|| "default".into());
    let is_in_environment = named.is_none() && variable("AWS_ACCESS_KEY_ID").is_some();
    let files =
        || anyhow::Ok((read("AWS_SHARED_CREDENTIALS_FILE", "credentials")?, read("AWS_CONFIG_FILE", "config")?));
    let (credentials, config) = if is_in_environment { files().unwrap_or_default() } else { files()? };
    let of_profile = |field: &str| {
        let of_config = || get(&config, &format!("profile {name}"), field).or_else(|| get(&config, &name, field));
        get(&credentials, &name, field).or_else(of_config).filter(|value| !value.is_empty())
    };
    let of_key = |field: &str| if is_in_environment { variable(&field.to_uppercase()) } else { of_profile(field) };
    let (access_key_id, secret_access_key) = of_key("aws_access_key_id").zip(of_key("aws_secret_access_key")).with_context(|| {
        format!(
            "there is no key for the store: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give the AWS CLI's profile {name:?} one"
        )
    })?;
    let ca_bundle = variable("AWS_CA_BUNDLE").or_else(|| of_profile("ca_bundle"));
    let ca_bundle =
        ca_bundle.map(|path| fs::read_to_string(&path).with_context(|| format!("cannot read the CA bundle {path}")));
    Ok(Store {
        access_key_id,
        secret_access_key,
        session_token: of_key("aws_session_token"),
        region: variable("AWS_REGION").or_else(|| variable("AWS_DEFAULT_REGION")).or_else(|| of_profile("region")),
        ca_bundle: ca_bundle.transpose()?,
        url: String::new(),
    })
}
